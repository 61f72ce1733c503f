# A channel that started while its encoders were cut off lost every slot until they were heard again

**Found by** a model-run record of clients' requests. A cut of 45 s across a channel's start left 11 gaps, and encoders that were stopped for 14 s left 3. Channels that were already running lost nothing.

**Cause.** A statement speaks of the slots that were over when it was made. One made before the first frame has no time, and the store took it to speak of every slot, however long the encoder had been silent since.

**Fix.** The store times such a statement by its own clock. One that it reads just after a pause may be as old as the pause, so it counts as no newer than the one before.

**Cost.** None for an encoder that has no input and goes on saying so. One that hangs before its first frame is waited for like any other that hangs.

**Test.** `TestAProgressReportMadeBeforeAnyFrameSpeaksOnlyOfItsPast` and `TestAProgressReportThatWaitedThroughAPauseDoesNotSpeakOfIt` fail without the fix.
