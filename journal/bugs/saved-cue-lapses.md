# After an outage of over half an hour, a saved cue started no break

**Found by** the model that made [cues outlast a restart](saved-cue-dropped-at-restart.md). The recording then lacked that break.

**Cause.** Its cancel might have come while the store was away, and peers kept a cancel for only an hour.

**Fix.** Stores keep and accept signals for as long as their slots are undecided, so a saved cue counts in its own slots. For live slots a peer must vouch for it, which it does if the cue's slot is undecided there too.
The cue goes to the peer in a new message, `Recalled`, which older stores skip.

**Cost.** A channel's signals stay in memory while it has an undecided slot among theirs.

**Tests.** `TestACueOutlastsALongOutageOfEveryStore` and `TestASavedCueStartsItsBreakAfterALongOutage` fail without the fix. The first replaces a test that demanded the loss.
What that one guarded is in `TestAStoreThatWasDownForHoursDoesNotBringBackACancelledBreak`.
