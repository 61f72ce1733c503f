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

## DASH: how to write a gap

At first the MPD left out any slot that lacked all its sound or all its pictures. Players crossed that, but the audit
showed that it broke promise 4: saved segments were hidden, no gap was marked, and recordings came out short. The judge had
been written to allow it. It no longer does: `scenarios/one-kind-gaps.yaml` gives 534 bad slots of 1,440 with the old MPD,
and none now.

Seconds of stall, three runs each, joining 0.8 s into a slot. The names are the variants in `experiments/gapsignals`.

| Option | dash.js: 6 s of everything | 2 s of sound | 2 s of pictures | Shaka: 6 s of everything | 2 s of sound | 2 s of pictures |
|---|---|---|---|---|---|---|
| Leave the slot out (`skip-slot`; breaks the promise) | 5.9 | 1.9 | 1.9 | 6.0-6.2 | 1.9-2.0 | 2.0 |
| A Period without the lost kind (`no-set`) | 5.9 | Stops | Stops | 6.0-6.1 | 2.0-2.1 | 1.1 |
| One Period, a jump in `S@t` (`jump`) | 10.2 | 10.2 | 0 | 12.1-12.2 | 4.0 | 1.0-1.1 |
| The lost kind has an empty timeline (`empty-timeline`) | 16.8-16.9 | 12.8 | 1.8 | 6.0 | 2.0-2.1 | 0-1.1 |
| `FailoverContent`, and the URL answers 410 (`gone`) | 16.7 | 12.8 | 1.8 | 14.9-15.3 | 9.9 | 9.9 |
| **`FailoverContent`, and the URL gives a segment with no media** | 5.9 | 1.9 | 0 | 6.0 | 2.0 | 0-1.1 |

Neither player reads `FailoverContent`. What they need is a timeline with no hole, both kinds in every Period, and a 200. The
empty segment follows our memory of the standard's missing-content segment (brand `miss`); we did not have the text, and
read the meaning of `FCS` with no `d` from memory too. The schema accepts it. The DASH-IF timing model forbids such segments,
and wants a Period without the Representation, which stops dash.js.

Because a gap now has Periods, two old failures went away. dash.js crosses a 30 s gap in 22 s where it stopped (3 of 3
each), and both players start on a window that holds nothing but gaps.

A lost rendition beside a good one must not be on offer: with `offer-lost`, dash.js froze for 2 s and Shaka for 4 s. So it
goes in a set with an `EssentialProperty` that players do not know, and they switch with no freeze.

A gap's Representation is described from the stand-in's init segment, not the track's, because a track that has had only
gaps may have none, and its Period would change when it got one. Both players crossed between ffmpeg's pictures, and
crossed gaps that we relabelled as VP9 and Opus (one run each) to stand for a channel with another codec. HEVC and AC-3
themselves were not played.

**The price.** Players now fetch the kind that survived, fill their buffer with it and wait.

| Default settings | Slot left out | Now | Now, advised |
|---|---|---|---|
| dash.js, live, 8 s of sound | 1.7-1.8 | 9.4 | 0.9-1.4 |
| dash.js, live, 8 s of pictures | 1.8 | 15.8 | 1.1-1.2 |
| dash.js, a recording, 10 s of pictures | No gap to cross | Stops | 1.0-1.9 |
| Both, a recording, 2 minutes of either | No gap to cross | Stops | 0.9-2.9 |

hls.js and Shaka stop in the same 2-minute recordings in HLS, so this comes with listing the segments, and the promise wins.
Filler in place of the empty segment cures it, but that is the slate, which stays opt-in. The advice is to seek past the
Period. Our first version set `currentTime`, and dash.js ignored that in 2 runs of 31, when a seek of its own was unfinished;
through its own API it crossed in 70 of 70.

Each live slot with a gap is a Period, because `Run` is all that a packager knows of slots that have left the window. That
kept the stored formats as they were. A window of 1,000 slots that is all gaps is then 3.2 MB, 65 kB with gzip, and takes
2.7 ms to render; the default window is 32 kB.

## DASH: when to close a Period

This was measured while gaps were still left out (`skip-slot`). The last Period still stays open.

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

A gap longer than the window stopped dash.js whether the MPD then had an empty Period, one with no start, or none. Listing
the gap itself cured that, and the joiner's case.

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
| 2 s | 0 | 2.1 | 1.9 (1.1-1.9) | 2.0 (1.2-1.6) |
| 6 s | 1.6-1.8 | 13.9-14.0 (6.0-6.5) | 5.9 (1.0-1.6) | 6.0 (1.0-1.9) |
| 16 s | 11.0-11.6 | 15.9 | 8.6-8.7 (8.4-8.6) | 15.9 (11.9-13.6) |
| 30 s | 23.9-25.4 | 29.9-60.2 (31.9-39.9) | 22.3-22.4 (22.1) | 29.7-31.7 (23.8-27.6) |
| 16 s or 30 s, with the slate | 0 | 0 | 0 | 0 |

The slate removes every case, also between ffmpeg's pictures, where players must change the init segment and back with no
discontinuity. It is opt-in because a client that ignores the flag cannot tell it from the programme.

Three of Shaka's DASH trials in `TestGaps` at first allowed a whole slot more, of both stall and skip. A review found that this
could hide a lost segment, so each now gets only what its cause needs. The two recordings get 0.5 s more of skip, because Shaka
jumps that much early: it skipped 6.3 to 6.6 s, and the usual limit is 6.5 s. The 30 s gap gets a slot more of stall, for the
31.7 s above. In three runs since, it skipped 6.5 s against 7.0 s, and stalled for 29.8 s against 33 s.

## The moment of joining

While the MPD still left gaps out, `TestGaps` failed in 2 runs of 7, and we first blamed the busy machine. It was the moment at which a page happened to
finish loading: players poll in step with their first request. With `-into` fixing that moment, 12 runs each (slots are
published 0.3 s into the next):

| Joins this far into a slot | 0.1 s | 0.5 s | 0.9 s | 1.3 s | 1.7 s |
|---|---|---|---|---|---|
| dash.js stalls at a 6 s gap | 1.1 to 6.8 s | 5.9 to 6.0 s | 5.9 to 6.0 s | 5.9 to 6.0 s | 6.3 to 6.8 s |
| Shaka, joining during a gap in HLS, skips more than the gap | 0 | 0 | 0 | 0 | 2 |

Left to chance, dash.js stalled for over 7 s in 1 run of 36, and Shaka skipped up to a slot more in 3 of 15: its playhead
starts in the second oldest slot, and the window can overtake it. `availabilityWindowOverride` made that 1 in 48, but a
worse one, so it is not advised. The test joins at 0.8 s with the same limits, and the docs give the worse case.

A review pointed out that this left the worst half second untested. So the 6 s gap and joining during a gap are also played
from 1.9 s into the slot, allowing only what the docs state: a second more of stall for dash.js, and one more slot skipped
for Shaka joining during a gap in HLS. In three runs dash.js stalled for 7.0, 7.5 and 7.0 s, against 8.0 s; the usual limit is 7.0 s.
Shaka did not skip the extra slot in any.

One failure is not explained. With the machine at twice its cores' load, hls.js met a gap in the sound, switched through
the five audio groups in 0.1 s, raised `internalException` and never played again. 148 more trials did not repeat it. The
trial stays as it is, the players' log now has each error's message, and CI runs the browsers with nothing beside them.

Shaka with the advised settings then stalled 14 s at a 6 s gap. That one could be provoked: it stalled for 7 s or more in 2
trials of 72 with 24 pages on 32 busy cores, and in 12 of 36 with 12 pages on 2 cores. `maxDisabledTime` of 4 or 30 did no
better (13 and 11 of 36). It tries all ten variants at a gap, so our guess is that a starved page is not through them in time.
The test had been crowding itself, with up to 22 pages beside nine other tests. It now runs alone, with a page for every four cores.

## Starting further back

`TestGaps` failed in CI: Shaka stalled for 3.05 s at a 2 s gap in the sound, against a limit of 3. It was not the busy machine. With nothing else running, at least 4 trials in 120
stalled for 3.0 s. A trace of its requests showed why. It tries the five audio groups in turn, with a random wait of 0.5 to 1.5 s before each. Now and then it leaves a group
while a blocking reload of it is being held, and so learns late of the slot that it needs. It jumps no nearer to the end than three target durations, and it starts there, so it has no room at all.

| Option | Trials | Median stall | Worst | Against |
|---|---|---|---|---|
| Start where players pick, 6 s back | 120 | 2.0 | 3.0 | |
| `HOLD-BACK=8` | 72 | 2.0 | 2.9 | It moves the start and the limit of a jump alike. |
| `EXT-X-START`, 9.8 s back | 72 | 0 | 2.1 | Shaka skipped up to 6 s. |
| **`EXT-X-START`, 7.8 s back** | 392 | 0.2 | 1.4 | Viewers are 1.8 s further from live. |

Both HLS players also wait 1.4 to 1.8 s less at gaps of 6 s and more. We made two mistakes on the way:

- We first steered from the new place near a gap too. A viewer who joined just after a gap then started before it, and Shaka skipped up to 4.6 s. Near a gap the old rule stands.
- We wrote the tag into every master. A review found that ffmpeg takes it for an empty variant and then reads the master again, so `-map 0` doubled every stream and `-map 0:p:0` failed.
  The tag now comes last, which keeps the programs' numbers, and only where backups make Shaka need it. There ffmpeg took 0.6 s to copy 2 s, where it had taken 0.35.

It has one more price. With the advised settings, Shaka loaded the stream again at a 16 s gap in 4 trials of 6, against 1 of 6 before, and then missed about 780 frames in place of 480.

A constant tag in the media playlists would spare ffmpeg, but near a gap it would contradict the master's. We did not build it.

A gap on all tracks has a rare fault of its own at either distance: Shaka lost a second slot in 1 trial of 96 from 6 s back, and in 2 of 96 from 7.8.

`TestGaps` failed once more: Shaka, joining during a gap, skipped a slot too many. The start that it is given there did not change. With 16 to 24 pages at once it skipped too much in 5 trials of 178 before
this change, and in 2 of 178 after. In the failed trial the window overtook it while it was still trying the backups. The [last section](#why-shaka-skips-a-slot-when-it-joins-during-a-gap) has the cause and the cure.

## Backup regions

We expected `BaseURL` and `Location` to be enough. Killing the viewers' region showed that both HLS players move on with no
stall, and neither DASH player does. Shaka makes two attempts, and for a viewer of the first region the second address is
the same dead one. The list cannot leave out the region that serves it, since every region renders the same bytes; and
without the relative first entry all viewers would go to one region. dash.js never reads past the first `Location`. Both
need a setting, with which they too move on with no stall.

## Why Shaka skips a slot when it joins during a gap

We logged each append, seek and seek range in that trial, on a machine at four to eight times its cores' load, which makes it common. Shaka takes each backup for another variant, with its own audio, and
changes both streams at once at every gap that it meets. Two things then go wrong inside it.

- Its seek range collapses to a point for about 2 s, and the playhead is thrown to the edge and back. In its source, the window's length is the least over the playlists that are open, and 0 if an update ends while none is.
- It appends the first segment after the gap twice, once from each variant, and never fetches the second. Its source steps a new iterator past a segment that it has just appended, which would explain it.

| Variant | Trials that skipped too much |
|---|---|
| As shipped, with four backups | 12 of 72, and 5 of 40 |
| The same, with no blocking reload | 5 of 40 |
| No backups | 0 of 40 |

We had guessed at the held reload, and that was wrong. The cause is the change between backups. Shaka merges variants that differ only in their URL, but backups need their own audio groups, and with none it waits far longer at a gap in the sound.
Leaving them out of the master during a gap would cost those viewers their failover.

A trace from Shaka's debug build later gave the second fault's cause. Each error at a gap starts a handler, which waits about a second and then changes variant. A change of both streams
leaves the other stream's handler waiting and starts a new one, so they multiply. When the variants run out, every one that is left skips the gap and clears `performingUpdate`, even during a fetch.
That is why `availabilityWindowOverride` alone had seemed useless: it cures only the first fault.

Joining during a gap, with 24 pages on 4 cores, the four kinds side by side:

| Shaka | Trials that skipped too much |
|---|---|
| Default settings | 14 of 36 |
| With the window's length given | 2 of 36, both the second fault |
| **Advised, with that and no wait before a retry**, so that no handler is left over | 0 of 36 |
| Default settings, with one condition added to its code for each fault | 0 of 36 |

The last row shows that these two faults are the whole cause. Under nearly the same load, the mended Shaka then passed 130 of 130 trials at five other gaps, and the new advice about 100 of 100 at three.
The price of the advice is that Shaka goes through its variants faster during a gap, and retries a failed segment at once.

No manifest that we could find helps a viewer with default settings. Both faults need backups that differ in audio and video. Content steering would make Shaka merge them, but that is the
case with no backups, where it stops at a gap that ends the playlist. One audio group for all regions would leave other players with no backup for their sound.

So `TestGaps` could not be both exact and steady on the released Shaka with its defaults. It now gives those trials to the mended one, under the same limits, less the slot that a late join had been allowed.

## A recording that ends in a gap

A model-run test of viewers found that hls.js 1.7.5 stops after such a recording's last picture, with no `ended`. The playlist is not at fault: it has
`EXT-X-PLAYLIST-TYPE:VOD`, each gap's `EXT-X-GAP` and `EXT-X-ENDLIST`. hls.js ends the stream once the playlist's last fragment is buffered, and its
`FragmentTracker.bufferedEnd` does not count one that is a gap (`endList && !frag.gap`).

| hls.js, on a recording of 8 slots | The last two are gaps | The last lacks sound | The last lacks pictures |
|---|---|---|---|
| As released | Does not end | Does not end | Does not end |
| With that condition taken out | Ends | Ends | Ends |
| As released, with `end=` before the gap | Ends | Ends | Ends |

Each was run once, and the first column twice. With the slate it ends too. Leaving closing gaps out of the playlist was not built: a recording spans its whole range, and promise 4 wants the gap marked.

## A channel that opens with gaps

dash.js sometimes never started on a new channel that ran 7 s ahead of the clock. The clock was the first suspect. But that channel also opens with three gaps, and
its lead keeps a DASH player's starting point inside them for longer. The MPDs were saved, and were right: a Period for each gap, and then an open one with media.
dash.js seeks from each empty Period to the next, and in one run all five viewers stopped in the last. In a second run the same steps took all four dash.js viewers, one of them with the advised settings, and Shaka into the media.
[The cause](bugs/dashjs-sticks-in-a-gap.md) was found later: it depends on the slot in which the media begins.

## Stalls on the first release

Seconds with the playhead stopped, in Chromium on the busy box, with 2 s slots: `go run ./experiments/gapsignals`. Brackets
are with the [advised settings](../docs/players.md). Four backup regions were listed; with none, the HLS players wait up to 2 s longer, and Shaka once waited 14 s at a 2 s gap.
A site loss, a short copy or a change of region costs no stall at all.

| Gap | hls.js 1.7 | Shaka 5.3, HLS | dash.js 5.3 | Shaka, DASH |
|---|---|---|---|---|
| 2 s | 0 | 0.1–2.1, median 0.2 | 1.9 (1.1–1.9) | 2.0 (1.2–1.6) |
| 6 s | 0 | 12.1–12.2 (4.2–4.3) | 5.9 (1.0–1.6) | 6.0 (1.0–1.9) |
| 16 s | 9.6 | 14.1–14.2 | 8.6–8.7 (8.4–8.6) | 15.9 (11.9–13.6) |
| 30 s, longer than the window | 23.5–23.6 | 28.1–29.2 (36.6–36.7) | 22.3–22.4 (22.1) | 29.7–31.7 (23.8–27.6) |
| 16 or 30 s, with the slate | 0 | 0 | 0 | 0 |
| 8 s, in the sound only | not measured | not measured | 9.4 (0.9–1.4) | 8.0–8.1 (1.3–1.8) |
| 8 s, in the pictures only | not measured | not measured | 15.8 (1.1–1.2) | 5.0 (1.5–1.6) |
| Start-up, 12 s into a 16 s gap | 0.3–0.4 | 0.4–0.5 | 4.5–6.3 (5.2–5.5) | 13.7–14.0 (5.3–6.3) |
| Start-up, the whole window a gap | never (8.4) | never (8.4) | 7.9–8.1 (6.9–7.6) | 14.7–15.8 (8.3–9.3) |
| A recording with 2 minutes of one kind lost | stops | stops | stops (0.9–2.9) | stops (1.2–1.8) |

Viewers joined 0.8 s into a slot. At 1.9 s, dash.js stalls up to 1.6 s longer. Joining during a gap in HLS, Shaka skips up to one more slot about one time in six.
