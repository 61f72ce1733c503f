# A channel, store or move could be removed while no archive had its slots

A model's reading of the code found it, and its kin: a channel whose source is ahead could be changed after it had been published.

**Cause.** Changes were judged by the host's clock alone.

**Fix.** A running store refuses a file that drops slots which it has decided and too few archives have, or that changes a channel of which it has outcomes.

**Cost.** While fewer than two regions archive, such changes wait. `validate` and `--dry-run` cannot tell, and nor can a store that reads the file as it starts.

**Test.** `TestAStoreKeepsInTheFileWhatItHasDecidedAndNoArchiveHas`. [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAStoreStaysUntilItsSlotsAreArchived`.
