# DASH after a pause

## The problem

The audit saw live HLS come back 2.2 s after a second site, and the same channel's MPD after 10.6 s. A live Period starts after the
last gap, and that start may never change or differ between regions. So the MPD needed every slot back to the last gap, which after a
pause is the whole backlog: a 10 s wait for a slot that only the absent site might have, and then all the bytes. After an hour's
outage at real size that would be many minutes. The simulator had not seen it, since its check of promise 5 looked only at the edge.

## Options

We had written down "give Periods a start that the live window alone decides". That cannot be done with gaps as the only
information: a window with no gap in it must start its Period at a fixed slot, so the Period after a gap must end at a fixed slot
before the gap has left the window.

| Option | Against |
|---|---|
| A Period every window, at fixed slots | Every viewer crosses a Period every 20 s for ever, to cure a rare case. dash.js drops about a frame at each, and ffmpeg plays only one. |
| One Period, with gaps inside it | Measured earlier: players stall up to five times as long ([gaps-in-players.md](gaps-in-players.md)). |
| Guess that undecided slots will be media | A wrong guess moves a Period that viewers are playing. That is a wrong answer. |
| Make the slot before the window a gap | It throws media away. |
| A second agreement, on where publishing resumed | It needs its own forgetting, moves and recovery, and a way to know that there is none. |
| **A bit in the slot's outcome** | It changes what an offer is, and a pause leaves a Period for each slot. |

Only the last was built. A site marks its offer unless it knows the outcome three slots earlier, and Paxos decides the mark with the
bytes. Any slot that stays undecided then has a marked slot three later, so the MPD needs at most two slots more than the window, which
stores already treat as live. Three is also where promise 5 ends: with one or two, an ordinary gap would have marked its neighbours.

Marking only the slot where the window resumes would give fewer Periods, but nobody knows which that is when the survivor makes its offers, and an offer is final.

## What needed care

| Case | Rule |
|---|---|
| A site that talks but does not hear marks every offer. If its peers copied that, two healthy sites would publish a Period for each slot. | One unmarked offer prevails, since it proves the earlier slot decided. An offer from a site that cannot vote starts no ballot. |
| A returning site may have decided the earlier slot by the time that it offers, and would differ from the survivor in the mark alone. | For a slot that is itself three segments late it copies the mark, which saves the ballot. Copying from the deadline on gave a needless Period in one seed of 400,000. |
| After a move, the earlier slot was another store's. | No mark. |
| An ended channel's edge never moves on to the marked slot (3 seeds in 400,000). | The three slots below its last window stay live. |
| `recover` may decide the same bytes again with another mark. | Only different bytes halt a channel. A halt is far worse than a Period that differs. |

The simulator now demands the Period's start whenever it demands the edge, and forbids a mark while two sites have been healthy.

## What players do

The script answers 503 at once through the pause, which is harsher than a packager, which holds the first request for two segments.
Seconds of stall, three runs each: `go run ./experiments/gapsignals -only '/(shipped|unmarked)/pause'`.

| | With marks | Without |
|---|---|---|
| Shaka, 16 s pause | 5.9-6.8 | 6.9-7.0 |
| Shaka, 30 s pause | 19.9-20.9 | 19.9 |
| Shaka, joining on the pause's slots | 0 | 0 |
| dash.js, joining on them | 0; 3 or 4 frames missing | 0; none missing |
| dash.js, any pause | Stops for good | Stops for good |

The last row was a surprise, and hls.js does the same. We had tested players at gaps and dead regions, but never with every region refusing.
Giving dash.js endless retries crossed 16 s with 6.8 s of stall and no skip, but it stopped after 30 s, in two runs of two. Loading
the stream again crosses both, at the price of a skip, and is the advice: 11 to 21 s of stall for dash.js and 14 to 24 for hls.js.

## `start=` playlists

They list the backlog, so they must wait for it. But one drop-out at the survivor held them for 10 s, since the absent site might have that slot.

| Rule for a slot older than the window | `start=` back after | Against |
|---|---|---|
| 10 s from when the two met | 11.3 s | Misses promise 5 for one lost slot. |
| 2.5 s, always | Not run | A third site that starts 3 s late loses all that it alone recorded. |
| 2.5 s once either site has missed the third for 10 s | 4.8 s | We thought that this meant a site had run throughout. A review started three sites 11 and 4 s apart, and 300 slots that the last one held became gaps. |
| The same, for a slot that this site closed short | Not run | A second review lost the 300 slots again: an encoder with no feed may send filler, which closes every slot short. |
| The same, for at most two short slots beside a complete one | 11.5 s in one run | A drop-out of 3 s can span three slots, and the middle one is absent, not short. |
| **The same, for at most five slots between two complete ones** | See the audit | A longer loss at the survivor, or one at the start of its own outage, still waits 10 s. |

The price is that a third site which returns 2.5 to 10 s after the second finds a gap where the survivor had a drop-out. Where a whole outage may be at stake we keep the media, and `start=` playlists are late.

## The backlog took the window's link

With the link at six times the bitrate, the audit saw live HLS come back after 7.7 to 9.2 s in some runs and 4.5 to 5.6 in others. It guessed at the
order of sites. A log of each fetch showed that the backlog started 33 MB as soon as the last live fetch had *begun*, and the largest live
segments then shared the link with it for 3 s. It now trickles until they have ended: 4.3, 5.5 and 5.6 s for the last HLS playlist, and 4.3, 4.8 and 4.8 for the last MPD, in three
runs at once on a busy machine. `start=` took 8.5 to 9.1 s, which is about what that link needs for a 45 s pause.

Regions also learned old slots up to 1.2 s apart, since each polled for one hole every 200 ms, and one answered 503 for a segment that another had
just listed. A store now announces the old rows that it voted on.
