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
| A returning site may have decided the earlier slot by the time that it offers, and would differ from the survivor in the mark alone. | For an overdue slot it copies the mark, which saves the ballot. |
| After a move, the earlier slot was another store's. | No mark. |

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

They list the backlog, so they must wait for it. But the 10 s wait for an absent site ran only from when the other two met, even if the
survivor had missed that site for a minute. It is meant for a site that starts a moment after the others. It now counts in either site's own running
time, as the design has it, with 2.5 s at least after the two meet, since links come back one by one.

The price: a third site that returns 2.5 to 10 s after the second now finds gaps in the slots that it alone had. The survivor ran
throughout, so those are only slots that its own input lost. Where no site ran throughout, a whole outage's media may be at the third
site alone, and there the wait is still 10 s, though `start=` playlists are then late.
