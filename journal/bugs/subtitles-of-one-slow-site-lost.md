# Subtitles that only a slow site had were lost

**Found by** the simulator, in 6 of 6,000 fresh seeds with subtitles. On real processes, with one site's input 1 s late and the subtitles dropped at the other two, 5 of 6 slots lost them.

**Cause.** Every site gave up 100 ms after the pictures were decided. Two sites decide those, so a slower third gave up before its own pictures had come, and the others did not ask it.

**Fix.** A site judges its subtitles by its own pictures, and tells its peers of each slot that keeps step (`wire.Subtitled`). If they have none, they wait for its word on the next two slots, as they would for pictures.
They do not wait for a site that is down, has said that its copy is spoiled, or misses the deadline. Those 6,000 seeds now lose none, and nor does the run on real processes.

**Wrong guess.** The test that marked this bug sent subtitles 500 ms after the pictures of their own site. Nothing tells that from subtitles that have stopped, so it is still too late, as the manual says. The test now has a slow site.

**Cost.** One small message to each peer for each slot of subtitles. When they stop everywhere, the first slot waits for the slowest site that had them. In the simulator that wait went from 230 to 220 ms at the median
and from 415 to 545 ms at worst; with a site dead, from 250 to 345 ms at the median. Later slots wait as before. A gap in the pictures was listed after 3.1 s, against 3.2 s.

Of 20,000 more seeds one failed, in which [the only site with the subtitles was absent](subtitles-of-absent-site-lost.md). A [restart of the slow site](first-subtitles-after-restart-lost.md) could lose a slot of them. Both are fixed.

**Tests.** `TestSubtitlesThatOnlyASlowSiteHasArePublished`, `TestASlowSiteHoldsPicturesOnlyForTheWait`.

**Since then,** [one declared wait](../subtitles-wait.md) has replaced these rules, and their tests have changed with them.
