# A copied track skips a segment if its sender keeps reconnecting within one (a limit)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md).

**Why no fix can exist.** A copied push's first keyframe must start a segment, or none of its segments can be copied. So a sender that leaves and returns within one segment fills more of the channel's time than has passed.
If it keeps doing so, either pictures are left out, or the channel runs ever further ahead of the clock that bookings, blackouts and DASH players go by. The argument rests on segments of one length, and on not encoding the whole push, which is not booked.

**What the product does.** It lets the channel run ahead by a segment more than drift may, so one such reconnect loses nothing. Beyond that it skips a segment, as for drift. A longer absence does not win the time back. An encoded track has no such limit.

**Test.** `TestACopiedSenderThatKeepsReconnectingKeepsTime`.
