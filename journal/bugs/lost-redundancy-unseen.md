# A dead backup, dead encoders before a start, and a feed that reached one site raised nothing

**Found by** a model-run test of a match day. `--can-stop` approved stopping the only site that got the next match's feed, and its first 8 segments were gaps. A backup died at all three sites with no change in `status` or any metric.
Three dead encoders raised no alert in the 112 s before a start.

**Cause.** Every check went by missing copies, and none is missing until an input is on air.

**Fix.** A site that cannot use a feed before its start, or lacks the backup, makes the channel `degraded`. `--can-stop` counts both.
Stores export three more gauges, for the alerts `LockstepEncoderDown`, `LockstepFeedNotReady` and `LockstepNoBackup`.

**Cost.** A feed that is not being sent 100 s before its start now pages.

**Tests.** `TestAFeedThatSomeSitesLackShowsBeforeTheStart`, `TestADeadBackupShows` and `TestEachRuleFires`.
