# Subtitles that were sent 14 s early were dropped

A model-run test of subtitles lost half of them. Each upload had been answered with 503.

**Cause.** An early copy was held for four segments, which suits pictures, whose frames move the site's time. Subtitles do not move it.

**Fix.** A text track's copies are held for 32 segments.

**Cost.** Up to 32 segments of subtitles wait for each track.

**Test.** `TestSubtitlesThatRunFarAheadAreHeld`
