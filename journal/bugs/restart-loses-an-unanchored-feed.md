# An encoder that restarts loses the feed that was waiting for an anchor (open)

**Found by** the model that fixed [feed-is-dropped-while-its-store-is-away](feed-is-dropped-while-its-store-is-away.md), and shown in a unit test. While stores are away, an encoder restarts twice, or once after a jump of the timestamps. It loses the slots between the two events. Those that no other site has become gaps.

**Cause.** A feed with no anchor waits in memory. The spool holds only encoded segments.

**Not built.** The encoder would have to spool the feed's bytes with their times of arrival. No fix has been tried.

**Test.** `TestAnEncoderThatRestartsKeepsTheFeedThatWaitedForAnAnchor` is marked, for the slots before the last restart.
