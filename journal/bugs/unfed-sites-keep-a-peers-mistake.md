# Four seconds of one site's wrong time turned a channel into gaps for good, if the other two had no input

**Found by** a model-run test of the fix in [site-with-no-input-keeps-wrong-time](site-with-no-input-keeps-wrong-time.md), which caused it. The source was 10 s behind the hosts, and the only encoder stamped two segments with the wall clock.

**Cause.** With one peer, a site took the middle of its present time, the peer's and the host's. Once it had followed the peer to the host's time, those two outvoted the peer for ever.

**Fix.** Its own vote is the time that its input, or both peers, last gave it. And when a lone peer that agreed with it jumps ahead, it waits until the skipped slots are overdue by the old time before it follows.

A site that restarts while it follows a wrong peer takes that time for its own. That no longer lasts, since it now follows a lone peer that is [behind](late-source-at-one-site.md) or [steadily ahead](early-lone-source-trails.md), as `TestSitesThatRestartWhileTheyFollowAWrongTimeComeBackFromIt` shows.

**Cost.** After a real jump ahead with one fed site, the gaps for the skipped slots are listed later, by the length of the jump, and [live waits with them](lone-jump-holds-live.md).

**Test.** `TestSitesWithNoInputComeBackFromTheWrongTimeOfTheOnlyOneThatHasSome`.
