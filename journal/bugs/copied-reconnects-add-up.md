# A copied track skips a segment after a few quick reconnects (open)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md), which took it for a limit. A model's second reading showed that it can be avoided.

**Cause.** A copied push's first keyframe must start a segment, or none of its segments can be copied. So a sender that leaves and returns within one segment fills more of the channel's time than has passed.
The channel may run ahead of the clock by a segment more than drift may. Beyond that it skips a segment, as for drift. An encoded track loses nothing.

That time is never won back. In the test the third quick reconnect costs 50 pictures, though the sender was away for 20 s before each.

**Why it is open.** The channel's time could stand still while nobody sends, but only a feed's pictures move it today. A sender that is never away for long would need its push encoded, which is not booked.

**Tests.** `TestALongAbsenceWinsBackTheTimeThatACopiedReconnectTook` is marked. `TestACopiedSenderThatKeepsReconnectingKeepsTime` bounds the loss.
