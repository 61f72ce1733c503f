# Live DASH viewers never saw a match end

**Found by** a model-run match day. Shaka and dash.js waited on the last picture for ever.

**Cause.** The last MPD was dynamic, with a duration and no update period. DASH allows that, but both players end only when the MPD turns static.

**Fix.** The last MPD asks for one more update, at the `Location` `final-manifest.mpd`. That is static, with the same timeline and Periods.

**What failed.** Turning `manifest.mpd` itself static on the epoch's timeline: with viewers who joined after the end, a page of Chromium spun until the test timed out.
Giving the final MPD a recording's length, a few milliseconds past the boundary: Shaka then waited for media that one track lacks.

**Cost.** One more path, and one more request for each viewer. dash.js may report the end by `playbackEnded` alone, as [it did for recordings](recording-ends-before-its-frames.md).

**Tests.** `TestTheLastUpdateOfALiveMPDIsStaticAndKeepsItsPeriods`, `TestDASHViewersOfLiveSeeTheEnd`
