# On a busy machine, Shaka and dash.js can stall on a protected channel with a slate (open)

**Found by** `TestAProtectedSlateAndRecordingPlay`, while it shared five cores with three other browser tests. In 4 runs of 10, the live viewer with Shaka in HLS waited once, for up to 3.2 s.
In one more, dash.js waited 2 s and skipped a slot. The other two live viewers, and all four of the recording, played every time. With one other test beside it, two runs of two were clean.

**Cause.** Not traced. It is not known whether the keys or the slate play a part, or only the lack of a processor. The channel changes its keys every 6 s, and its top rendition has a key of its own.

`TestPlayersCrossAProtectedBreakThatOnlyItsKeysDivide` met the same wait and skip in dash.js, before its break, while another browser test was starting.

**Test.** `TestAProtectedSlateAndRecordingPlay` and `TestPlayersCrossAProtectedBreakThatOnlyItsKeysDivide`. Only those two live viewers' waits and skips are marked, up to what a gap of two slots may cost. They must still play on, with sound.
The second test excuses nothing once its break has begun at the source.
