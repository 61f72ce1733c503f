# Frames that waited in the socket while the wall clock stepped were dropped at every site

**Found by** a model-run stress test, once. The machine stood still for 8 s. All three synthetic encoders then dropped frames as 7.9 s ahead of the source's time, and the judge found 151 avoidable gaps.

**Cause.** An encoder judges a frame by when it arrived, which the kernel stamps by the wall clock. If that clock steps forward while a frame waits, the frame seems to have come long before it was made.
It is then held in doubt, and no later frame bears it out. A virtual machine can wake from a pause with only its wall clock moved on.

The run's clocks were not recorded, so this is the only cause that was found, and not a proved one. Three kinds of stall were played on a fake clock. With the frames in the socket, or still at the source, and both clocks going on, nothing was lost.
With only the wall clock going on, the slot was short on every track, and the log had the same line with 7.8 s.
That run's source also skipped no frame, as it would have had its monotonic clock gone on.

**Fix.** A frame that would be early by its stamp, and is not early now, is taken to have come now. Real feeds were never affected, since the transcoder reads no such stamps.

**Cost.** Two more comparisons for a frame that has waited over half a segment.

**Test.** `TestFramesThatWereUnderWayAsTheMachineStoodStillAreKept` fails without the fix.
