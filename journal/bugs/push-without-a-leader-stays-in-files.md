# A push that no leader hears of in time stays in files (open)

**Found by** [the fix](push-in-an-election-loses-its-start.md) for a push that comes in an election, which left two cases. Both need `start_with_push`, and a control log with no leader.

| Case | Cause | Why it is open |
|---|---|---|
| No leader comes before the wait for a push is over. What came until then is not aired or recorded. | The channel starts at its parked slot. | Only a leader can decide another first slot, and the parked one has aired by then. |
| The push ends, and all its encoders restart before a leader comes. It does not start its event. | An encoder has only in memory that a push has come. | It would have to report the push, and its age, from the files that it finds. That is not built. |

The pictures are [in the encoders' files](../../docs/feeds.md#input-that-is-not-on-air).

**What is fixed.** In the first case, up to 2 s before the parked slot were not even in files: 8 to 44 pictures in four trials. The piece that was still open as the wait ended was dropped. It is now closed and kept with the others.

**Tests.** `TestAPushIsAiredFromItsFirstPictureIfNoLeaderComesWithinItsWait` and `TestAPushThatHasEndedIsStillReportedAfterARestart` are marked. The second restarts one encoder, and reads what it would tell a leader.
