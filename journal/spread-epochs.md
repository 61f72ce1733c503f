# Channels do not all end a segment at once

**Problem.** Every channel counted from 1970, so all ended their slots at one instant. In a trace of 750 small channels, a slot waited 190 to 410 ms to be parsed, and a store was idle for most of the rest of the segment.
At real size the same instant filled the narrow links after a site's death. The vote itself took 1 to 6 ms.

**Choice.** With `spread_epochs`, a new channel is dealt one of eight epochs, which is written into its keys. No node's protocol changes, and `c35a30af` runs such a channel rightly. Only the setting waits for the gate, since that release cannot read it.

| Option | Why not |
|---|---|
| An epoch from a hash of the name | It needs no record, but a group's 20 real-size channels would fall unevenly, and the fullest epoch sets the tail. |
| Dealing as a file is parsed | An edit of the file would move other channels' epochs. |
| Leaving real-size channels at 1970 | A prototype's p99.9 through a loss was 544 ms, against 440 to 455. |
| Rounding a dealt channel's `start` down | A time would then mean two things, or the plan's `start` would differ from the file's for good. So a channel may begin up to 1.75 s after an even second, and the manual says so. |
| Spreading under `up` by default | Four channels have no queue, and scripts rely on even seconds. It has a flag. |

## Dealing

A channel goes where it adds least to the squares of each epoch's shares: of tracks and of bytes at its three stores, and of bytes on the three links that it would use with any one site lost.
Only bookings that overlap in time and have the same segment length count. In a file the largest choose first. A member counts a dealt epoch at once, before the commit, or a crowd of requests would all see the same gap.
Members cannot see each other's, so ties go by the channel's name.

## How many, and how wide a batch

These are runs of `scenarios/mix.yaml`'s load, with 14 s each steady, with Brennan Point cut off, and after its return. Each store had two cores and all else ten, on a machine of 32 that ran two clusters at once.
They were made before checkpoints left the core's lock and before quicker suspicion. No slot was bad. Runs with one letter ran together, and the host stole the given share of the stores' time while they were steady.
The machine's speed drifted by more than most of these differences, so compare costs only within a letter. `go run ./bench/mix` repeats this load, with a longer loss.

| Epochs; change | Run; stolen | Steady: median / p99.9, ms | Site lost: p99.9 / worst | Back: p99.9 / worst | Steady cores of stores |
|---|---|---|---|---|---|
| 1 | a; 1% | 608 / 2,102 | 1,372 / 1,412 | 2,912 / 2,999 | 3.89 |
| | h; 0% | 313 / 496 | 1,184 / 1,184 | 672 / 674 | 2.01 |
| 4 | b; 15% | 233 / 522 | 550 / 555 | 431 / 447 | 2.79 |
| | f; 1% | 203 / 374 | 520 / 520 | 427 / 428 | 2.40 |
| 8 | b; 15% | 188 / 614 | 616 / 643 | 364 / 366 | 2.89 |
| | f; 1% | 172 / 261 | 501 / 639 | 345 / 455 | 2.49 |
| 10 | a; 2% | 274 / 631 | 980 / 1,015 | 2,243 / 2,243 | 3.70 |
| | e; 3% | 185 / 296 | 558 / 563 | 450 / 451 | 2.51 |
| 20 | c; 5% | 173 / 385 | 563 / 574 | 459 / 477 | 2.67 |
| | g; 5% | 171 / 385 | 524 / 524 | 385 / 414 | 2.41 |
| 10; encoders gather for 5 ms, not 1 | c; 5% | 185 / 305 | 691 / 750 | 466 / 517 | 2.47 |
| | g; 5% | 192 / 447 | 572 / 572 | 445 / 482 | 2.30 |
| 10; they gather for 10 ms | d; 7% | 185 / 295 | 586 / 1,464 | 836 / 2,847 | 2.47 |
| | h; 0% | 180 / 383 | 652 / 702 | 400 / 411 | 2.12 |
| 10; stores flush after 3 ms, and sync after 5 and 6 | d; 6% | 198 / 319 | 716 / 763 | 445 / 680 | 2.46 |
| | e; 3% | 200 / 422 | 633 / 635 | 470 / 643 | 2.57 |

Run a was the machine's first, and both of its clusters were slow. The run that reached 2,847 ms had one gap, which the judge found unavoidable. Its two slow moments were not traced.

**Eight** had the median of twenty, and four had 30 ms more. Ten had 13 ms more than eight, against my guess. The stand-in's chunks last 200 ms, so with ten every channel's chunk comes at the same instant as some slots' ends; I take that for the cause, and did not prove it.
Twenty cost no more here, but fifty had cost a prototype's stores 30% against 10% for eight. With parts of half a second, eight epochs make only two bursts in a part. That was not measured.

Wider spacing in the stores saved nothing, and added 15 ms.

**Gathering for 15 ms only the chunks that end no segment** should have kept the saving without the delay, and did not. With eight epochs some slot's end is nearly always near, I think. It is kept as [a patch](../experiments/gathering/earlier-chunks.patch).
These steady runs were made in this order, on twelve cores of a shared machine. In the third, the cores other than the stores' were 80% busy.

| | Median / p99.9 / worst, ms | Cores of stores | One store's system calls; context switches in 14 s |
|---|---|---|---|
| Without | 160 / 238 / 320 | 2.39 | 231,000; 40,900 |
| With | 165 / 256 / 311 | 2.34 | 219,000; 38,600 |
| With | 202 / 755 / 757 | 2.70 | 242,000; 39,200 |
| Without | 166 / 283 / 291 | 2.52 | 240,000; 41,800 |

## What assumed 1970

- **A file or a request has no epoch,** so whatever brings a channel back from one had to find it. A fingerprint covers the epoch, and there are only eight to try. The plan has the fingerprints of deleted channels, and archives those of lost ones.
- **Matches that follow each other on one input** were refused, since one's last segment overlapped the next one's first. They now share an epoch.
- **A feed's `offset`** is measured from 1970, so such a channel is not dealt one.
- **Messages dropped the fraction** of a slot's time, and so named an earlier slot. One of them told an encoder the wrong epoch.
- **The lull** was the first channel's. With spread epochs, the scrub, the collector and repairs at full speed would all have fallen on the same few epochs' slots. A store now has a lull only if a third of its channels are in step, and otherwise does that work evenly.
- **Links were hushed before every slot's end,** which would now be always, so a background flow could never grow. They are hushed only for such a burst.
- Archives' workers already wait for their own channel's lull. Keys' periods, spans, leases and manifests count from the epoch, and needed nothing.

## Left open

- The targets were a steady median of 160 ms and p99.9 of 260, and through a loss a p99.9 of 430 and a worst of 500. Only one steady run above meets its two, and none meets those for a loss. None has the later changes to checkpoints and suspicion.
- Gathering at the encoder is the one batching that paid: 5 to 8% of the stores' time against twenty epochs beside it, and with 10 ms a store cost only 5% more than with one epoch. It delays a slot's last chunk too, and those runs were slower through a loss, so it is not in.
- Repairs' even pace, and the links with no hush, were not measured apart from the rest. Nothing ran on separate machines.

## A second reading

A model that had written none of this read the dealing. Once `spread_epochs` was turned off again, a dealt epoch counted as the user's own. A `PUT` that left it out then moved the booking to 1970, or was refused if it was on air,
and a booking that was given an outside encoder kept an epoch which that encoder does not know. An epoch in the first minute of 1970 now counts as dealt, whatever the setting.
