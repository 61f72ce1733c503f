# With a source 30 s late, the live MPD listed only expired segments

**Found by** a model-run test of viewers. dash.js and Shaka still played.

**Cause.** An MPD's times are the source's, and the clock that it named was the packager's.

**Tried.** Adding the lateness to `timeShiftBufferDepth` made the MPD valid, but dash.js then played nothing in 20 s. It would also have let regions differ while the plan spread.

**Fix.** The MPD names `/time?channel=NAME`, which adds the offset that the plan records, if that is over 5 s. The MPD itself does not depend on the offset. hls.js, dash.js and Shaka each played 19 s of 20.

**Cost.** A CDN must forward the parameter, or players get the hosts' time as before.

**Test.** `TestTheClockThatAnMPDNamesIsTheSources`
