# With its defaults, Shaka never makes up a slow start in low-latency HLS (a limit)

**Found by** a run of CI. Shaka's median delay was 2.554 s and its worst 2.591 s, with no stall. hls.js was 1.62 s behind on the same playlists, so the parts were on time.

**Cause.** Shaka 5.3.8 chooses where to start before it fetches any media, and then plays at normal speed. With its first media held for 1.2 s it stayed 3.00 s behind, beside 1.50 s for an undisturbed Shaka in the same run.
The manual gave hls.js and dash.js a setting to catch up, and Shaka none. How long the start took in CI's run was not recorded.

**Why it is a limit.** Shaka changes speed only if the application or the manifest's service description asks, and its HLS parser never makes such a description. `PART-HOLD-BACK` is already three parts.

**What to do.** Set `streaming.liveSync`, as [the manual](../../docs/low-latency.md#players) now says.

**Test.** `TestPartsReachTheScreenSoonThroughFaults` has a Shaka whose start is held. It fails without the setting, and stayed under 2.5 s in ten runs of ten with it.
