# Gaps in real players

An explicit gap is correct, and players handle it badly: one lost 2 s slot was known to stall a player for 24 s, or keep
it from starting. The aim was a stall no longer than the gap, with default settings where the manifest can do it.

## Method

`experiments/gapsignals` serves the product's own manifests and pictures, with a gap at an exact distance from where a
viewer joins, and rewrites them for each option. Chromium reads the frame number off every picture. A stall is time with
the playhead stopped. The machine was shared and busy; the window is 10 slots unless noted. Cells with no count are one run.

The rig misled us three times.

- The first round used a 30-slot window and no backup regions. The product's default is 10, and both change the results:
  only the short window showed that dash.js can stop for good, and backups hide one of hls.js's failures to start.
- With 30 pages loading at once, viewers joined seconds after the gap had been placed. It is now placed at the first request.
- Counting pictures on screen finds "skips" whenever the machine is busy. Frame numbers are now compared with the
  playhead and with the decoder's count, which is exact to within its queue: a one-slot gap reads 55 to 62 missing
  frames, and clean playback -4 to 2.

## DASH: when to close a Period

A new Period after the gap was already known to work for one slot. We guessed that the old Period should get its
`duration` as soon as the gap is known, since that says the most. With it dash.js often fired `ended` and never played
again. Its source takes a Period for the last one if it is the only one, and signals the end of the stream on reaching
its end. It shows only once a gap outlasts the player's buffer, so the 1- and 3-slot trials all passed.

| While the newest slot is a gap | dash.js across 5 slots | Across 8 slots | Joining 6 slots into a gap |
|---|---|---|---|
| Close the Period | Stopped in 3 of 3; an earlier run crossed | Stopped in 5 of 6; two earlier runs crossed | Plays, 3 of 3 |
| Close it, and add an empty Period first (zero length, or with no start) | | Stopped in 6 of 6 | |
| Close it, and add an empty Period last | | Stopped in 3 of 3 | |
| Never give a duration (30-slot window) | | 50 s | Never starts |
| **Leave it open until the next Period is listed** | 4.2 to 4.5 s | 9.2 to 9.9 s in 9 of 10; once 32.5 s | Never starts, 6 of 6 |

No option suits both. We chose the viewers who are already watching: there are more of them, and a joiner during a long
gap has nothing to see yet. Shaka crossed in the gap's length either way.

A gap longer than the window stops dash.js whether the MPD then has an empty Period, one with no start, or none. Keeping
the last Period with media might cure that, but every packager would need the start and end of a Period that has left
the window, also after a restart. We did not build it. Reloading after 8 s crosses a 30 s gap in 28 to 29 s.

A suggested delay of 6 s in place of 10 s would bring viewers nearer to live, but leaves no room for the lag that the
promise allows, and dash.js then stopped on a 3-slot gap.

## HLS: joining

hls.js never starts if the slot that it picks, three target durations from the end, is a gap.

| Option | Joining on a 1-slot gap | Joining 6 slots into a gap |
|---|---|---|
| Nothing | Never, 3 of 3 with no backups | Never |
| Call `play()` | Never | After 56 s (30-slot window) |
| `startOnSegmentBoundary` | 0.9 s | Never |
| `HOLD-BACK=10` | Moves the failure to another slot | After 58 s (30-slot window) |
| **`EXT-X-START` at the nearest two slots that play** | 0.4 to 0.7 s | 0.3 to 0.4 s |

The tag is in the master playlist, because a live media playlist may not change its header. The price is that the master
is no longer constant, so a cache should keep it only briefly. Two slots, because the media playlist may be one newer.

A start-over or recording that opens on a gap had the same fault. There the tag is written just before the first segment
that plays, so that an append-only playlist stays append-only.

Shaka failed to load during a long gap for another reason: it fetches a segment to look for captions, gap or not, and
gets our 410. `CLOSED-CAPTIONS=NONE` stops that. We write it only for the stand-in encoder. For a real one it might be
false and would hide captions, so there it is a player setting.

## HLS: crossing

hls.js needs nothing. Shaka disables a rendition for 30 s at a gap that ends the playlist, and if it has no other it
stops fetching. These are its stalls with a 30-slot window and no backups:

| Option | 3 slots (6 s) | 8 slots (16 s) | 1 slot of sound |
|---|---|---|---|
| Nothing | 29 s | 54 s | Over 38 s |
| `HOLD-BACK=10` | 26 s | 26 s | Over 34 s |
| A discontinuity after the gap | | | Over 39 s, and hls.js too |
| List a gap only once media follows | 6.1 s | 16.1 s | 2.0 s |
| Player: `maxDisabledTime: 1` | 6.2 s | 16.1 s | Over 39 s |
| Player: that, and retry on the gap's error | 6.1 s | 16.2 s | 2.0 s |

Holding gaps back is the only cure in the manifest, and it breaks the promise that a playlist trails by at most three
segments. So it is a setting. Each setting alone made a gap longer than the window fatal, which the defaults survive,
so the advice includes a reload. One reload rule for all players was wrong too: it took hls.js from 25 s to 42 s on a 30 s gap.

## Result

Stall in seconds, three runs each, with the advised settings in brackets where they differ.

| Gap | hls.js | Shaka HLS | dash.js | Shaka DASH |
|---|---|---|---|---|
| 2 s | 0 | 2.1 | 1.9 | 1.9-2.0 |
| 6 s | 1.6-1.8 | 13.9-14.0 (6.0-6.5) | 5.9-6.5 | 6.0-6.1 |
| 16 s | 11.0-11.6 | 15.9 | 9.6-32.5 (9.3-9.9) | 15.8-15.9 |
| 30 s | 23.9-25.4 | 29.9-60.2 (31.9-39.9) | Stops (28.1-29.4) | 29.8 |
| 16 s or 30 s, with the slate | 0 | 0 | 0 | 0 |

The slate removes every case, also between ffmpeg's pictures, where players must change the init segment and back with no
discontinuity. It is opt-in because a client that ignores the flag cannot tell it from the programme.

## The moment of joining

`TestGaps` failed in 2 runs of 7, and we first blamed the busy machine. It was the moment at which a page happened to
finish loading: players poll in step with their first request. With `-into` fixing that moment, 12 runs each (slots are
published 0.3 s into the next):

| Joins this far into a slot | 0.1 s | 0.5 s | 0.9 s | 1.3 s | 1.7 s |
|---|---|---|---|---|---|
| dash.js stalls at a 6 s gap | 1.1 to 6.8 s | 5.9 to 6.0 s | 5.9 to 6.0 s | 5.9 to 6.0 s | 6.3 to 6.8 s |
| Shaka, joining during a gap in HLS, skips more than the gap | 0 | 0 | 0 | 0 | 2 |

Left to chance, dash.js stalled for over 7 s in 1 run of 36, and Shaka skipped up to a slot more in 3 of 15: its playhead
starts in the second oldest slot, and the window can overtake it. `availabilityWindowOverride` made that 1 in 48, but a
worse one, so it is not advised. The test now joins at 0.8 s with the same limits, and the docs give the worse case.

One failure is not explained. With the machine at twice its cores' load, hls.js met a gap in the sound, switched through
the five audio groups in 0.1 s, raised `internalException` and never played again. 148 more trials did not repeat it. The
trial stays as it is, the players' log now has each error's message, and CI runs the browsers with nothing beside them.

Shaka with the advised settings then stalled 14 s at a 6 s gap. That one could be provoked: it stalled for 7 s or more in 2
trials of 72 with 24 pages on 32 busy cores, and in 12 of 36 with 12 pages on 2 cores. `maxDisabledTime` of 4 or 30 did no
better (13 and 11 of 36). It tries all ten variants at a gap, so our guess is that a starved page is not through them in time.
The test had been crowding itself, with up to 22 pages beside nine other tests. It now runs alone, with a page for every four cores.

## Backup regions

We expected `BaseURL` and `Location` to be enough. Killing the viewers' region showed that both HLS players move on with no
stall, and neither DASH player does. Shaka makes two attempts, and for a viewer of the first region the second address is
the same dead one. The list cannot leave out the region that serves it, since every region renders the same bytes; and
without the relative first entry all viewers would go to one region. dash.js never reads past the first `Location`. Both
need a setting, with which they too move on with no stall.
