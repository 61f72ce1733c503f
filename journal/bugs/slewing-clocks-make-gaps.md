# Paused stores make gaps if only one site is fed and clocks are slewing (open)

**Found by** the simulator, during [the fix for delays](delay-makes-gaps.md). Seeds 64 and 341, of 400, pause every store for 33 s and 67 s while clocks run up to 8% fast or slow. They lose 5 and 15 slots, counting each track's.

**Cause.** It is not traced. In both, the only encoder makes no progress reports. No seed with steady clocks, or with two fed sites, has a gap after a pause.

**Not fixed.** No fix has been tried.

**Test.** `TestDelayAloneMakesNoGap` marks the seeds that have slewing clocks and one fed site. It fails if gaps go on for over five segments after the delay, or if the same seed has one with two fed sites.
