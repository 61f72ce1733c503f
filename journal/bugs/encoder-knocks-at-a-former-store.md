# An encoder kept sending init segments to a former store that answered 404

**Found by** a model tester, in a run at full size and then on one machine. The former store refused 25 to 50 uploads a second, `status` said DEGRADED, and the logs filled. Live was well.
It was seen with a `retention` under the encoder's `keep`, so that the store dropped the channel first. Restarting the encoder did not help.

**Cause.** Stores go on stating the former voter. `sendInit` sent on every route until `keep` had passed, whether or not a segment waited for it, and no 404 was final. Each refusal also delayed the whole track's retries.

**Fix.** A past route whose store has refused the init segment gets it again only while a segment waits for that store.

**Cost.** None. An encoder that starts is still refused once for each track, and goes on trying while it has a backlog for that store.

**Test.** `TestAFormerStoreIsSentNothingWhileNoSegmentWaitsForIt`.
