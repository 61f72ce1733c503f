# A site with no input kept its dead encoder's wrong time, and the channel stalled when another site went down

**Found by** a model-run test of ingest. An encoder fell 40 s behind and was stopped. When a second site's store was killed, the playlist stood for the whole trial of 28 s. Two such sites that were ahead could agree on gaps that the third would have filled.

**Cause.** Only a site's own feeder set its clock, which was saved across restarts.

**Fix.** Sites that have input tell their time to one that says that it has none. It takes the middle of its own and both of theirs, or with one peer, of its own, that peer's and the host's. So one wrong site still cannot move it.

**What stays.** With one peer, a site follows no further than its host's clock. Two sites whose encoders are ahead can still agree on gaps. They look like two that are right beside a slow third, for which promise 5 demands the gap.

**Cost.** One small message a slot to a site that has no input.

**A second reading,** by a model that did not write the argument, found that it holds for sites with input. It does not cover two with no input whose hosts' clocks are ahead, since that is only a late source to them.
In a test of three stores those made no gaps, with the third 6 to 100 s behind. `TestTwoUnfedSitesWhoseHostsAreAheadMakeNoGapsForTheThird` keeps one such case. Real processes were not tried.

**Tests.** `TestASiteWithNoInputTakesTheTimeFromThoseThatHaveSome`, `TestTwoSitesWithNoInputAndTheWrongTimeMakeNoGapsForTheThird`, `TestOneWrongSiteDoesNotSetTheTimeOfOneWithNoInput`.
