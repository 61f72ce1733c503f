# Subtitles that trail unevenly keep the pictures off air for up to 5 s longer after a pause

**Found by** a model-run test of [the fix for a slow backlog of subtitles](slow-gain-taken-for-none.md), which caused it. Subtitles trailed by 14 s, and two stores were down for 22 s.
With 1 to 2 s of jitter, live was current 7 to 10.3 s after their return in 13 of 27 samples. Before that fix it took at most 6.2 s. Nothing is lost.

**Cause.** A store that has just started knows no least lag, so jitter looks like a backlog's gain, and pictures wait for a backlog.

**Not undone.** Without that fix, a slow backlog of subtitles is lost. For its first segments, such a backlog sends just what these subtitles do.

**Fix.** Pictures wait for no backlog of subtitles, which is [kept as late copies](../subtitles-wait.md) instead.

**Test.** `TestTrailingSubtitlesAreNotWaitedForAtAnyPace`
