# On a full disk, `archive confirm --retention` deleted by a stale cluster file

**Found by** a model-run test of the archive, as a lead from reading the code. A unit test bore it out; it was not run on real processes.

**Cause.** When the archive is too full to record a retention, the command deletes to make room. It uses the operator's own copy of the cluster file if no store is in reach.
That copy may lack a hold or a longer retention, and nothing asked for the proof that a packager needs before it deletes.

**Fix.** Before each batch, stores at two sites must say that they follow a file with the same plan, and none that a later one has replaced it. Otherwise the command deletes nothing more, and says why.

**Cost.** A full archive cannot be cleared this way while two sites are down.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestWithoutTheLogAllButExpiryGoesOnAndThenAFullArchiveDeletes`.
