# hls.js stalls after a change of rendition in mid-segment

## Problem

With parts and two renditions, and no fault, default hls.js 1.7.5 froze for 3.6 to 3.9 s in 6 runs of 12. That was with x264 at 30 frames a second.
With the synthetic encoder at 30000/1001 it froze in none of 12.

## Cause

Its debug log shows every playlist and part arriving on time. It changes rendition at, say, part 1 of a segment, and loads the rest of that segment.
Chromium then reports the buffer as ending at 17.999999, a microsecond short of the next segment. With parts hls.js looks a position up with no tolerance, and so finds the
segment that it has just finished. It moves on only if all of that one's parts are loaded, and part 0 of the new rendition is not. It does not load that part either, since
the segment counts as buffered. It goes on when those parts leave the playlist, three target durations later.

## Options

| Option | Result |
|---|---|
| List parts for one segment only | Not tried. Players that start three parts back need the segment before, and HLS keeps them for three target durations. |
| In the application, mark the earlier parts as loaded | No freeze in 24 runs, which also confirms the cause. It is in the advised settings. |

The fault is the player's own, so the manual names it.
