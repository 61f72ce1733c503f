# An outside encoder's stream that stalled for four segments lost the slot that it was in

**Found by** a model's test on real processes, which stopped the documented ffmpeg for 10 s. With `wait_for_encoder`, every later slot was published, but the one in progress was a gap. Clips lacked it too. `c35a30af` does the same.

**Cause.** A named run's unfinished copy may be carried on by another request, and was given up when no bytes had come for four segments. That took no account of its own request, which was still open.
The tests of stalls sent whole segments, so none stopped in the middle of one.

**Fix.** Only a copy that no request feeds is given up for its age. A request has a limit of its own, and then gets 408.

**Test.** `TestAStreamThatStallsWithinASlotLosesNoneOfIt` fails without the fix.
