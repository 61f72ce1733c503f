# A push that ended while all encoders restarted lost its last segment

**Found by** the fix of [joining from disk](joined-slot-is-not-made-from-disk.md). A gateway is part of an encoder, so such a restart nearly always ends the push.

**Cause.** No process saw the sender leave. So nothing on disk told the push's last piece from one whose successors were aired and forgotten, and a replay did not pad its slot. In the test 15 pictures stayed in files.
And a new process did nothing with an earlier one's push until a picture came. If none did, all that was not yet made stayed in files.

**Fix.** The end of a process is the end of its push, and the last label says so. The next process takes that mark off if the pictures go on. No label has a new field.
If a segment passes with no picture, the push is over. It is made by the anchor in its labels, or the voters are asked for one.

**Measured.** All three encoders were stopped in good order 7 s into three pushes by RTMP. One was copied, and one was encrypted and had parts. Each recording had 203 pictures in a row, of which 23 were in the last segment. That is one run.

**Where it ends.** A process that crashes sets no mark, and [loses up to two segments](../../docs/feeds.md#input-that-is-not-on-air) in any case.

**Test.** `TestAPushThatEndsWhileAllEncodersRestartKeepsItsLastSegment`.
