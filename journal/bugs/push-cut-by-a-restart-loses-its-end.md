# A push that ends while all encoders restart loses its last segment (open)

**Found by** the fix of [joining from disk](joined-slot-is-not-made-from-disk.md).

**Cause.** No process saw the sender leave. So nothing on disk tells the push's last piece from one whose successors were aired and forgotten, and a replay does not pad its slot. In the test 15 pictures stay in files.
If no other push comes, the earlier process's anchor is never taken up, and all that it had not made stays there. One encoder that keeps running makes the segment.

**Why it is open.** A label would have to say that its piece was the newest when the process stopped, and lose that mark if the push goes on.

**Test.** `TestAPushThatEndsWhileAllEncodersRestartKeepsItsLastSegment` is marked.
