# An encoder that restarts loses the feed that was waiting for an anchor

**Found by** the model that fixed [feed-is-dropped-while-its-store-is-away](feed-is-dropped-while-its-store-is-away.md), and shown in a unit test. While stores are away, an encoder restarts twice, or once after a jump of the timestamps. It loses the slots between the two events. Those that no other site has become gaps.

**Cause.** A feed with no anchor waits in memory. The spool holds only encoded segments.

**Why a fix needs a new stored format.** The store is away, so only the encoder's own disk can carry the feed from one process to the next. A spool file holds an encoded segment under its slot's number.
Without an anchor, neither that number nor the segment's first frame is known. After a jump no anchor exists yet. After a restart the encoder cannot tell alone whether the last one still holds, and a wrong guess would air media out of place.
So the disk would have to hold the feed's bytes with their times of arrival, which no released format does. That was not built.

**Fix.** That format was [built](../feed-on-disk.md). If the new process's timestamps go on from those on disk, its anchor places them too. Otherwise they stay in files that `status` names.

**Test.** `TestAnEncoderThatRestartsKeepsTheFeedThatWaitedForAnAnchor` and `TestAJumpAndARestartWhileStoresAreDownLoseNoLaterSlot`.
