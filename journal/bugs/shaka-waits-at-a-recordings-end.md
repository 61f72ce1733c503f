# In HLS, Shaka sometimes waits at a recording's end, and never ends (open)

**Found by** `TestAProtectedSlateAndRecordingPlay`. Clear channels do the same: two of three ranges stopped about 50 ms short, protected or not.

**Cause.** Not traced. Shaka has buffered every segment, but does not end the stream. The channel ran at 30000/1001, so its sound and pictures
begin and end a few milliseconds apart. hls.js, dash.js and Shaka with DASH end such recordings.

**Test.** `TestAProtectedSlateAndRecordingPlay`. Only that player's one wait, in the last 0.2 s, is marked as expected to fail.
