# After a rebuild, a match that had been put off could not get its recording back

**Found by** a model-run test of rebuilds, on real processes.

**How it showed.** The start was moved, or a track added, after the archives' last image. The rebuilt plan had the old booking, so the recording answered 503. The change could not be made again, nor the channel deleted.

**Cause.** [Putting a match back](rebuilt-plan-cannot-regain-a-match.md) served only a name that the plan lacked.

**Fix.** An admin can make such a change again, if the match has ended and a recovery may have lost the change. The channel then becomes an archived one. Each of its stores must say that it has no media under the old keys.

**A wrong first try** took an edit of the match's ladder for such a change too, and broke a sound recording. The channel's own keys must change, and the archives must not have it under its present fingerprint.

**Test.** `TestAMatchWhoseNewStartARecoveryLostIsPutBackByMakingTheChangeAgain`
