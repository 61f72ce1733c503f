# A push that no leader hears of before its wait is over stays in files (open)

**Found by** [the fix](push-in-an-election-loses-its-start.md) for a push that comes in an election.

**What is left.** An event has `start_with_push`, and the control log has no leader from when its push comes until the wait for one is over. That is its last segment, or 12 hours after its `start`.
The channel then starts at that parked slot. What came before is not aired or recorded, and is [in the encoders' files](../../docs/feeds.md#input-that-is-not-on-air).

**Why it is open.** The first slot is part of a channel's fingerprint, and only a leader can decide another. By the time there is one, the parked slot has been published, and a published channel cannot be given earlier slots.

**What is fixed.**

- The piece that was still open as the wait ended was dropped, so 8 to 44 pictures were not even in files. It is now kept with the others.
- A push that had ended did not start its event if all its encoders restarted before a leader came, since they had only in memory that it had come.
  They now report it from their files, and [ask for its anchor](push-cut-by-a-restart-loses-its-end.md). They also take up its files if the event was started while they were down.
  On a cluster with two members stopped for 25 s, and all encoders restarted meanwhile, two events had all 440 pictures of three such pushes. That is one run.

**Tests.** `TestAPushIsAiredFromItsFirstPictureIfNoLeaderComesWithinItsWait` is marked.
`TestAPushThatHasEndedIsStillReportedAfterARestart` and `TestAPushThatHasEndedIsAiredThoughAllItsEncodersRestartBeforeItsChannelIsStarted` show what is fixed.
