# After a packager's restart, live DASH answered 503 for a time that grew with the history

A model-run test of the released build restarted a packager with 700 slots at the stores. HLS was back in 0.13 s, and the MPD in
2.5 s.

**Cause.** The live MPD needs the start of its Period, and so every row back to the last gap. Old rows were asked for oldest
first, 320 a second.

**Fix.** Stores already keep the marks that archives report, and each has the Period's start. They now answer a packager's `Want`
with a `Waypoint`, the newest mark behind the live window, and a home gives its guests its own. The rows after it are asked for
newest first, and with no pause while a viewer waits. A `start=` takes those rows from the core and the rest from an archive. The
same run now gives 0.06 and 0.07 s.

**Cost.** A new kind of message, which other builds skip. With no archive reporting, the wait is still a round trip for each 64
slots.

**Test.** `TestAfterAStartTheLiveMPDWaitsForNoTimerAndNoOldHistory`, `TestAPackagerIsToldTheNewestMarkBehindTheLiveWindow`
