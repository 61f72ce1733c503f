# A late copy is dropped once its channel's end is past `retention`, or its gap is forgotten

**Found by** the model that made stores [remember their gaps](absent-store-drops-confirmed-copies.md).

**How it shows.** Once the retention has passed since a channel's end, no store takes a late copy of it, and an outside encoder gets 400.
A store that returns after 512 later runs of gaps on a track drops its copies, and `status` reports that. Clips keep the gaps.

**Cause.** The log's leader archives such a channel once no store has a late copy, and packagers then collect none. A copy that a store took after it had answered would be confirmed and lost.

**Not tried.** A store would have to record that it has answered, or packagers collect late copies of archived channels. The first is a new stored format, as is a longer list of gaps.

**Closed** since [late copies need no vote](../late-copies-without-a-vote.md). Any store takes one at any age, looks an archived channel up for it, and leaves a slot that it has forgotten to the archives, whose index says whether that is a gap.

**Tests.** `TestAGapIsFilledThoughItsChannelsEndIsPastTheRetention`, `TestACopyThatIsOlderThanAllRememberedGapsIsLeftToTheArchives` and `TestMediaThatComesAfterItsMatchIsArchivedReachesEveryRegionsClips`.
