# A store deleted its copies on a peer's floor, which might rest on one archive

**Found by** a model's reading of the store's code.

**Cause.** Raising the floor both ended voting and freed copies. Floors spread between stores, and `recover` takes one from a single archive.

**Fix.** The floor only ends voting. Decided copies below it stay in the ledger, and undecided ones among the suspects, until the store has the archives'
reports itself. A store with no seat gets no reports, so it asks a seated peer what its own come to.

**Cost.** A store that restarts while a region is down keeps some copies that its peers have freed. One more field in a record.

**Test.** `TestAPeersLowWatermarkFreesNothingWithoutTheStoresOwnProof` and `TestAnUndecidedCopyBelowAPeersLowWatermarkStaysUntilItIsArchived`.
