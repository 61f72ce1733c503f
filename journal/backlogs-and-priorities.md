# Backlogs, pauses and priorities

## The problem

A store past its limit decided 40% as much as at it, and one core carried 1,000 small channels through a site's loss but only 400 through a pause of two sites.
Profiles blamed two walks of the backlog: the agenda's and the replies'. We added counts of uploads and fetches by second and slot to simulated pauses, and they showed
more waste than that: the same slot uploaded at two sites, fetched at two, and then put to a ballot.

## The roofline

After a pause the first window needs three slots of each track and ten of the lead: 25 copies for a channel of six tracks, where steady work is six every 2 s.
If one site ran through the pause they cost one fetch each, shared by two stores. That is about two slots' steady work, or 1.4 s for a store that is 35% busy, and live takes its share meanwhile.
If every store was paused they cost an upload and a fetch, shared by three: 2 s at 35%, and 4 s at 70% with no live work at all. So 5 s at 70% is out of this window's reach.

## What was built

| Change | Why |
|---|---|
| A steady channel has its chores at 0.3 of a slot and 300 ms before its end | They had come ten times a second. `BenchmarkSlot` with differing encoders fell from 98 to 37 ms, in one pair of runs on a busy machine. |
| A slot that only news can move is stepped every 10 s, and an answer on a backlog stands until there is news | Nothing else walked them to any purpose. The 10 s is a net under events that we may have missed. |
| A small slot of a pause turns its route to the survivor's offer | One fetch and ballot 0, in place of an upload, a fetch and in a third of cases a ballot. |
| A track has one segment unanswered at a store that is overloaded or silent | A paused store found three slots' uploads in its queue, none of which the window needed. |
| A late store takes only the uploads that it is to send, even on time | Two survivors saved 1.5 copies of each slot, and now 1. |
| The host reports saturated processors | Once uploads take turns with ticks, ticks come on time however long the queue is. |
| Lower priorities share an eighth of a slot's places | The order of the encoder's queue alone does nothing about what is already in the store's sockets. |
| A listener skips callers that have hung up | Their handshakes took a store a quarter of a second just after a pause, and a whole second when it stayed late. |

## What each gained in the simulator

Twelve channels with differing encoders. Cells are seconds until live is back, or for the loss the worst lag, over three to six moments of a slot. Each row adds to the one above.

| | Two stores paused, 35% busy | All paused, 35% | Site lost, 80% |
|---|---|---|---|
| Chores by what is due | 7.4 to 13.0 | 6.7 to 9.9 | 17.6 to 26.3 |
| Turned routes; sender's uploads only | 13.0 to 13.4 | 7.3 to 8.2 | 8.0 to 11.9 |
| Uploads, fetches and messages take turns; one segment unanswered | 6.7 to 7.3 | 8.4 to 9.9 | 6.6 to 14.5 |
| Routes and fetches do not run out in the store's own queue; urgent uploads go side by side | 4.2 to 6.1 | 5.8 to 7.4 | 4.0 to 6.2 |
| A slot that the encoder has ready counts for the short window; deferred slots go in order | 4.0 to 6.2 | 4.5 to 6.4 | 4.1 to 5.2 |

The third row changes the simulator as well as the product. Its store had one queue, in which a vote waited behind 2 s of copies. A real store's does not:
Lockstep's encoders keep few connections busy, and Go gives each goroutine 10 ms. Encoders that make no progress reports stand for outside ones, and keep the one queue.

## Real processes

[The last section](#the-quiet-runs) has the quiet runs, which were made before upload streams. These are single runs on a busy machine.

| Run | Result |
|---|---|
| 375 channels, one core a store, two stores paused for 20 s, with upload streams | Live again in 4.1 s, and no bad slot. The lead's window was decided from 1.5 to 3.3 s, and its edge 0.4 to 1 s after that. |
| 300 channels; three stores that used 0.8 to 1.1 cores share one for 30 s | No bad slot. The third with a higher priority was always decided within 1.5 s, and the rest within 4.1. |
| 500 channels that used 1.0 to 1.3 cores, likewise | They were late already when they began to share, with 5 bad slots and a lag of 7.8 s, and then caught up. Lag was 1.2 s when the sharing ended. The higher priority's worst was 5.2 s, against 7.4. |

Neither run stayed overloaded, because leaving uploads to their senders saves about that much. So priority under lasting overload has been shown only in the simulator.

## What failed

- **Turning routes made things worse by itself.** With votes stuck behind copies, the two returning stores lost sight of each other, and both fetched everything.
- **Taking turns made things worse for some.** Late ticks had slowed the running time, and so stretched every wait. With ticks on time, routes and fetches ran out in the store's own queue.
- **A quicker backlog uncovered a race,** in 2 of 300 seeds of the scene "encoders stall while they owe". All three encoders came back, and two sites' short copies made a gap 10 to 300 ms before the third's offer.
  Only a fresh report, or a complete copy of a late slot, had shown that the pair was unhealthy. A store now notes when its encoder came back.
  In 2 of 2,000 seeds that scene still has a gap, since [all three synthetic encoders close a slot short](bugs/stalled-synthetic-encoders-cut-short.md).
- Giving an overloaded receiver 4 s and not 10. Stores that were 70% busy then fetched much twice, and were not back from a pause of two in 30 s.
  The price of 10 s is that a receiver with a sick link holds its slots that long, if no two stores are well.
- A fixed 256 places for lower priorities did nothing for a store with few, heavy tracks.

## Not built

- Deciding a window of media as one range. Each slot has its own digest and its own fetch, so only messages would be saved. The lead's ten slots still take a ballot each, for their marks.
- Turning the routes of large segments. By arithmetic a whole window would cross two links in 4.3 s, where six take 1.4.
- Priority for outside encoders. They take no replies, so a store could only refuse them, and many do not resend.
- Fewer chores for channels with feeds, subtitles, parts or outside encoders. Their statuses change with no event to wake them.

## The quiet runs

These drills have differing encoders, `bitrate_scale: 0.005`, one store at each site and data in memory. The two builds took turns on a quiet 32-core box.

| | The last release | Now | Target |
|---|---|---|---|
| 750 channels, two cores a store, two stores paused for 20 s: live again, s | 11.2, 12.3, 12.5 | 5.3, 5.0, 4.5 | 3: **missed** |
| Its bad slots, all late or refused, of 7,000 to 8,700 watched | 2,854, 850, 1,757 | 680, 80, 0 | None: **missed** |
| 400 channels with 25 s of history, every node killed: the slot that was being made is listed, s after the kill | 4.4, 4.4, 4.4 | 4.6, 4.6, 4.5 | 4: **missed**, with no bad slot |

That slot is a gap, and waits for its deadline. Replaying ten minutes of history adds under a second to a store's start (`go test ./internal/store -bench Open`).
In the simulator, stores at 1.3 times their limit decide 1.19 times as much as at it. Over 24 s the higher `priority` trails by under 4 s, and the rest by up to 5.5
(`go test ./test/sim -run PastTheirLimit -v`). [The journal](congestion-collapse.md) has the runs of real processes.
