# An encoder keeps sending init segments to a former store that answers 404 (open)

**Found by** a model tester, in a run at full size and then on one machine. The former store refused 25 to 50 uploads a second, `status` said DEGRADED, and the logs filled. Live was well.
It was seen with a `retention` under the encoder's `keep`, so that the store dropped the channel first. Restarting the encoder does not help.

**Cause.** Stores go on stating the former voter. `sendInit` sends on every route until `keep` has passed, whether or not a segment waits for it, and no 404 is final. Each refusal also delays the whole track's retries.

**Not tried.** Sending an init segment on a past route only while a segment waits for it, with a back-off for each route.

**Test.** `TestAFormerStoreIsSentNothingWhileNoSegmentWaitsForIt` is marked.
