# A window that starts short

## The problem

With encoders that differ, every published byte must cross between two sites. After a pause the first live edge needed a whole window, 20 s of
media, on a link of 2.5 times the bitrate that also carries live. That is 8 s at best. Separate machines took up to 9.9 s, and 17 s with parts. Promise 5 allows 5.

Three segments are enough for a player to start. But a manifest is a function of outcomes, so all regions must agree on where the short window starts,
knowing none of the slots before it. And it must leave out nothing that a viewer was shown, or will be by a region that hears of the backlog first.

## Options

| Option | Against |
|---|---|
| Use the mark of a pause | The survivor puts it on every slot, so each new edge would move the start and drop an entry early. |
| One mark, on the first edge | The backlog may be decided first. A region then lists ten entries, and a moment later three. Only timing would make that rare. |
| Stores hold the backlog back until the mark is decided | A packager may still hear of them in either order. |
| A mark on the one slot that all earlier windows share, and then one on the start | Two sites that place their meeting a slot apart make two starts. |
| The survivor marks its offers while it is alone | It does not know that it is alone and not cut off. Matching encoders, which move no bytes, would wait for a new slot. |
| The first edge is the slot being made as the sites meet | It would save a slot's bytes. But if that slot is a gap it comes 4 s after its end, and no earlier edge is left. |
| **Two marks on the lead track** | Chosen. It costs that track two rounds of ballots. |

Slots of the first edge's whole window are decided as *skipped*, and a skipped slot is never an edge. A store proposes *resumes* only once it knows that
all of them are. So safety rests on outcomes alone, and clocks only steer: if anything goes wrong, some slot is decided plainly and the window is whole.
The lead track is audio, under 1% of the bytes, so its whole window is cheap. A mark needs a ballot, since the survivor's offers are final. Matching encoders
whose offers already agree decide at ballot 0, and get a whole window at once.

The judge and the simulator got no excuse. They had demanded a whole window. They now demand three segments, and that no live manifest of any region, earlier or later, lists what a short one leaves out.

## What needed care

| Case | Rule |
|---|---|
| A packager proves that it is current by undecided slots a window apart. A short window fits between those. | A store gives that proof only if it has no vote for *resumes* above the packager's edge. |
| The first edge waited for the oldest slot of its window, which an encoder had stopped resending (1 seed in 8,000). | It waits only for what a recent edge's whole window would. |
| The two sites put their meeting on either side of a segment's end, and one plain slot spoiled the window: 6.6 s in a simulated run. | Each skips a segment more than it needs. |
| The first edge was a gap that waited for a slow third site, or the source went back before it was decided. Only skipped slots were left to list (3 seeds in 10,000). | A store aims for a short window only if the lead track has a copy at that edge or just before. Demanding one on every track lost the short window in a quarter of runs, since offers queue behind bytes. |
| The source goes back just after slots were skipped, and the first edge had a copy. | Not cured: the edge waits until the source has passed them again. One such seed is known. |
| The catch-up's first 32 MB silenced the peer for over 500 ms, which moved the meeting: 11.4 s in one run of 32. | The first meeting stands. |
| With long segments, a gap at the first edge would come too late. | That slot must have a copy, or a deadline within 3.1 s. |
| Slots before the start competed for the link. | They are not fetched while the marks are open, and are backlog after. Slots that ended after the meeting queue behind the window. |

## Measured

Seconds from the second site's start until the last channel is within three segments. Encoders differ, links carry 2.5 times the bitrate, and the third site stays down.
The simulator has 12 channels and one queue on each link, and each cell is three runs at different moments of a slot (`go test ./test/sim -run LiveComesBack -v`).

| Pause | Whole window | With parts | Short window | With parts |
|---|---|---|---|---|
| 30 s | 8.6, 9.5, 9.6 | 7.6, 8.0, 8.2 | 3.7, 3.9, 4.0 | 3.4, 3.8, 4.3 |
| 20 s | 8.5, 8.7, 9.5 | 7.5, 8.0, 8.4 | 3.6, 3.8, 3.9 | 4.0, 9.6, 9.9 |
| 16 s | 8.2, 8.3, 9.7 | 7.5, 7.9, 8.1 | 8.7, 9.4, 9.6 | 8.6, 9.0, 9.2 |
| 12 s | 7.3, 7.6, 8.3 | 6.7, 6.7, 7.1 | 6.1, 6.4, 6.7 | 6.2, 6.2, 6.4 |
| 8 s | 5.2, 5.4, 5.6 | 4.7, 4.9, 5.2 | 4.3, 4.3, 4.9 | 4.5, 4.5, 4.5 |

On the final build, ten runs of each with a 30 s pause took 3.7 to 4.6 s, and 3.4 to 4.1 with parts. The floor for three segments is 2.4 s, plus the links coming up and what live takes meanwhile.

**A pause of about 10 to 20 s still misses 5 s.** Viewers have seen entries of that window, so all of it must cross. Cutting those entries would be legal HLS,
but we count it as going back. Under 20 s the gains and losses in the table come from the order of fetches alone.

Drills had 10 channels at half of real size (`scenarios/long-pause.yaml`), on a machine that other work kept at a load of 100 to 600. Seconds until the last playlist answered:

| Window | Segments | With parts |
|---|---|---|
| Whole | 9.8 | 36.9* |
| Short, on builds before the rules above were final | 3.6, 4.0, 4.4, 4.8, 9.2* | 5.4, 6.3, 11.3*, 16.3*, 18.7*, 38.5*, 44.8* |

In the runs marked *, the median lag was also far over its usual 300 ms, so they were probably short of processors. **With parts no drill met 5 s.** In the 5.4 s run the window's bytes had come
by 4.1 s, and we did not find the other second. The short window has not been run on separate machines.

hls.js, dash.js and Shaka all start on a window of three segments, and cross a pause that ends in one (`TestPauses`). Apple's player was not tried.
The loser is one line: `Resuming` in `store/catchup` always returns false. Commit `b2b56f3c` has a program that builds it, in `experiments/wholewindow`. The variant `whole-advised` of `experiments/gapsignals` plays it.
