# A site that kept losing pictures published repeated frames

A model-run test of feeds left every third picture out of one site's feed, ahead of a remultiplexer. A published segment showed 16 wrong frames of 50, though two sites had all.

**Cause.** The usual step between pictures was the second longest of the last 16, holes included, so two holes excused all that followed. The long steps of 3:2 pulldown
hid a missing picture in the same way.

**Fix.** A step is also held against the shortest of the last 16, which holes cannot lengthen, and against the rate that the pictures' headers state. The shortest alone would
take jitter, or fields that come singly, for holes, so it counts as a stated frame at least, or a frame of the tracks if none is stated. A feed that is slower than its headers, its
tracks and film lacks pictures, however evenly. A new stated rate starts the reckoning anew. [One even pattern](feed-evenly-thinned.md) needs more than timestamps.

**Cost.** A feed of variable rate that leaves pictures out has the same timestamps, and every such step is now a loss: 68 in 12 s of one with three pictures in ten left out at random, where there were 3.
The manual already asked for a steady rate. A fall from 50 to 25 Hz that the headers do not state is a loss for 15 pictures, where it was for 2.

**Tests.** `TestHolesDoNotExcuseHolesAndWholeFeedsHaveNone` and `TestAFeedMayStateAnotherRate`.
