# A cue that no store took within the encoders' `keep` was lost

**Found by** a model's reading of the manual's limits. If every store was away for longer than that, a break that was still running when they returned was not marked.

**Cause.** An encoder kept a cue only as long as the media of its slot. It also dropped a cancel 10 s after sending it, though it went on stating the cue.

**Fix.** While it has a backlog, an encoder keeps cues for the 4 hours that a break can last, and stores [take them while their slots are undecided](saved-cue-lapses.md).
A signal that undoes another is kept and taken for as long as that one is. So an encoder that brings an old cue brings its return too.

**Cost.** Up to 64 signals in each progress report during an outage.

**Tests.** `TestTheCueOfABreakThatStillRunsIsStatedAfterAnOutage`, `TestACancelIsStatedForAsLongAsItsCue` and `TestACueOutlastsALongOutageOfEveryStore` fail without the fix.
