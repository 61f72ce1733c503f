# A store was degraded for a minute because it had asked for an init segment

**Found by** a tester who restored a store from a backup.

**Cause.** The store answered 412 to media from a run that it did not know, and the encoder sent its init segment at once. `status` lists every refusal for a minute.

**Fix.** Such a refusal is listed only until that run has sent an init segment. One that does not fit the track is listed by itself, as before. The log and the counter still have both.

**Test.** `TestARequestForAnInitSegmentLeavesTheStatusOnceItIsAnswered`.
