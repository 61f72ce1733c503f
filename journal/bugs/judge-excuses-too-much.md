# The judge excused what the promises do not

A model-run drill with a throttled link gave no bad slot at 35 s of lag. Reading found the rest: a frame 50 ms late, a holder that
timed out, and any 503.

**Cause.** Every fault counted as an outage, however mild.

**Fix.** A link is out only beyond stated bounds, and each other excuse has an end.
[drills.md](../../docs/drills.md#what-the-judge-excuses) lists all that remain, such as a link with under twice the published
bitrate and a stretch that the source repeated.

**Cost.** None.

**Test.** `TestWhereEachExcuseEnds`
