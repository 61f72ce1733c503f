# A control member's memory did not return after 300 short matches

**Found by** a model-run test on real processes, in which a member had 150 MB in place of 74. A model traced it with heap profiles over 600 matches.

**How it showed.** In the traced run, the live heap went from 12.5 MB to 45 during the third hundred, and was 48 after the sixth. So it was a step, and no leak.

**Cause.** Regions fetch images of the plan for their archives. Once an image was longer than one block, zstd took 8 MiB of history for each. The snapshot's own compressor contains a `sync.Pool`, which the runtime keeps through a collection,
and with it the zstd writer that it points to. So those counted as live, and a store lets its heap grow to three times what is live.

**Fix.** A snapshot lets go of its writer, and both compressors work in 256 KiB. Every release reads such an image. In a second run, the live heap was 20 to 23 MB after 300 matches, and 20 to 26 six minutes after 600, with 73 to 78 MB resident against 56 to 60 at the start.
No allocation site had grown by 1 MB. The plan keeps each archived match's record.

**The packagers'** growth in the same run was 19 MB of spare buffers, which did not grow after the first hundred, and a cache of names that has a bound.

**Cost.** An image may compress less well. That was not measured.

**Tests.** `TestASnapshotKeepsNoHoldOnItsWriter` and `TestASmallImageTakesLittleMemoryToWrite`
