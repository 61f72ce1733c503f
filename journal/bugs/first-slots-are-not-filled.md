# The backup filled nothing until the primary had made a whole slot

**Found by** a model-run test of feeds on real processes, with a primary that lost packets from the channel's start.

**Cause.** An input that had made no slot was taken to be still starting.

**Fix.** It counts as broken once a run of it has begun and ended.

**Cost.** None.

**Test.** `TestTheBackupFillsThoughThePrimaryHasNeverMadeASlot`.
