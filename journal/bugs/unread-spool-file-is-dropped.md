# One failed read of an encoder's spool lost that segment, unreported

**Found by** a model's second reading of [the spool](../encoder-spool.md), and shown in a unit test. With reads failing for a second, all five saved segments were deleted and none was sent. No release had it.

**Cause.** A file that could not be read went as an empty body. A store answers 200 to that, so the encoder took the segment for saved.

**Fix.** Such an upload counts as refused, and is tried again. After a track's reads have failed for about `keep`, its unreadable files are given up and reported.

**Not chosen.** Trying until a file is a day old. One bad sector would keep its slot undecided, and the track's backlog behind it, for as long.

**Cost.** An unreadable file holds up its track's older segments for `keep`.

**Test.** `TestASegmentThatCannotBeReadIsTriedAgainForKeep`
