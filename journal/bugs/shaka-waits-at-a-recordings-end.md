# In HLS, Shaka often waits at a recording's end, and never ends (a limit)

**Found by** `TestAProtectedSlateAndRecordingPlay`. Clear channels do the same: at 30000/1001, four of six consecutive ranges stopped about 50 ms short.

**Cause.** Sound and pictures start up to a frame apart, and the playlists' dates say so. Shaka 5.3.8's `HlsParser.finalizeStreams_` first cuts every track to the shortest one's length, and only then shifts each by its date.
It takes the duration from the shifted tracks, as they were before the cut. If the track that starts later is also the shorter, the other one now ends before that duration: at 5.973 s of 5.984 s, in the test.
`StreamingEngine` ends a track only within a microsecond of the duration, so it waits for a segment that does not exist.

**Why it is a limit.** The dates and lengths are true, and hls.js ends the same playlists. To suit Shaka, a recording would have to misstate its first date or its last length,
so that a segment would be listed differently in different ranges. Leaving out the dates would cost the ad breaks and the slate's flags, which need them.

**What to do.** Set `manifest.hls.ignoreManifestProgramDateTimeForTypes` to audio and video for URLs with `start=`, as the advised settings do. All six ranges then ended.
Shaka then starts both tracks together, which moves the sound by up to a frame. DASH needs nothing.

**Test.** `TestShakaPlaysARecordingToItsEnd`. With its defaults Shaka must come within 0.2 s of the end, and with the advised settings it must end.
