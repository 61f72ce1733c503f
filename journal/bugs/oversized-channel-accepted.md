# A channel whose every segment would pass 64 MiB was accepted

**Found by** a model reading the limits. `validate` called a track of 60 Mbit/s in segments of 10 s valid, and stores refuse every segment of that size.

**Cause.** Bitrate and segment length each had a limit, and their product had none.

**Fix.** `validate`, `apply` and running nodes refuse a file that brings such a track, by its highest bitrate or its `peak_bitrate`. With parts, the limit is on a part.

**Not chosen.** Refusing it in the parser. An encoder may send less than the file says, and a cluster that runs so must still start after an upgrade. So a new cluster that is
started with no `validate` was [a bug of its own](first-plan-takes-an-oversized-channel.md).

**Cost.** None.

**Test.** `TestAChannelWhoseSegmentsNoStoreWouldTakeIsRefused`
