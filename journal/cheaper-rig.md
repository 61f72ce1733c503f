# A cheaper rig

## The problem

On one machine the source, the stand-in encoders, the relays and the judge took about 30% of all processor time, and `friday-night-small.yaml` did not fit on 32 cores. The aim was a third of that cost.
The judge was to be no weaker, and the stores' work no easier. **The aim was missed:** the rig costs about four fifths of what it did.

## What was done

The load was 750 small encrypted channels with spread epochs, with one track of each followed in every region. All but the stores shared six cores. Each figure is from one run.

| Cores | Source | Encoders | Relays | Judge | All |
|---|---|---|---|---|---|
| Before | 0.23 | 1.23 | 0.46 | 0.23 | 2.15 |
| With the first four changes | 0.23 | 0.94 | 0.28 | 0.24 | 1.69 |
| Before, again | 0.24 | 1.26 | 0.56 | 0.23 | 2.29 |
| With all five, and 8% of the time stolen | 0.26 | 0.93 | 0.30 | 0.27 | 1.76 |

The shares below are from profiles, whose own cost inflates every waking.

| Change | Its own gain | Its price |
|---|---|---|
| A relay's connections share a few threads, which look at their sockets once a millisecond. Each had four goroutines, and a timer for every write. | All of the relays' | About half a millisecond on each hop |
| A frame that is next in line and ends nothing touches only its stream's counters. The channel's clock hears the newest when it is next read. | 1,710 samples to 950 | |
| A tick passes by the channels that have nothing to do, but for the one before each progress report. | 1,940 samples to 780 | A segment for a store that has just fallen silent is spooled up to 150 ms later |
| The reader gives the core its frames itself when the lock is free, and encoders and the source relax their timers as stores do. | Not measured alone | |
| Channels of one format share their bar codes. | `BenchmarkChannelSlot` takes 120 and 159 µs, against 195 and 197, when every slice is known. The run showed no gain. | |

A sender no longer pays to wake the relay, which it would not on a real network either. In the first two runs stores took 6% less and packagers 15%, on cores that were also less busy. **So compare two builds under one drill,** with `--binary`.

## What was not done

- **Sending frames in larger batches,** or ready-made chunks with no source. Uploads would come in fewer bursts, which makes a store's work easier. A channel with no source also gives the judge nothing to hold a gap against.
- **No relay for archives' reads.** They would lose their round trip, and pass through a cut.
- **Fewer progress reports.** They are the product's own.

What is left is flat. Half of the source and over a third of the judge are in the kernel, and so is five sixths of the relays. No part of an encoder is over a third of it.

## Friday night on 32 cores

`friday-night-small.yaml` ran with spread epochs and the cheaper rig, on a virtual machine that ran nothing else. **It does not pass with 3,000 channels.** Cores are those of 30 to 70 s, before any loss.

| Channels; seed | Cores of stores; packagers; rig | Late or refused slots | When it fell behind |
|---|---|---|---|
| 3,000; 11 | 7; 11; 12 | 301,387 | From the start |
| 2,400; 13 | 10; 13; 7 | 113,828 | For a while at the first archive span, and for good once the lost store's channels moved |
| 2,000; 12 | 8; 11; 6 | 56,304 | For some seconds at the first span, and for good once they moved |
| 2,000; 12, later code, and three threads for each packager and encoder | 8; 10; 6 | 23,801 | Once they moved |

No run had an avoidable gap or a dropped datagram, and no call failed. Each fell behind when the machine was over 95% busy, and some channels [then stalled](bugs/overload-stalls-too-many-channels.md) for 100 s or more.
Mending adds about three cores to a machine that is 85% busy at 2,000 channels. Encoders that are behind cost up to twice as much, a third of it in spooling, so an overload feeds itself.

A free rig would not be enough. At these rates stores and packagers alone need up to 29 cores for 3,000 channels. A packager with 250 channels takes as much as one with 500 does in a smaller cluster, so much of that is the cost of being one of 32.

## What a site's return costs

One group on 16 machines had a p99.9 of 1,232 ms after a site came back, against 837 while it was away. A store had been lost before, so one of Ashford's carried all 550 channels.
Its record shows two spikes, in every region and for channels of every size. Slots that ended in the first 0.8 s after the return took up to 1.5 s. Those 5.5 to 6.5 s after it took up to 1.1 s, which is when routes turn back to the site.

- **It is not the protocol.** We cut off each site for a minute in the simulator, where processors are free, at seven moments of a slot. The worst slot after the return took 358 ms, and the worst of a loss 685. We had guessed that the returning site's ballots upset live slots.
- **It is work under the core's lock.** With 560 channels on 12 cores, through a lost store and events that came and went, no slot was bad. The worst took 503 ms in the second after the return, and 420 while the site was away.
  The store with the double share held its lock for 0.38 of the time in the 2 s after the return, and 0.33 when routes turned, against 0.23 before. Two thirds of the first rise is each channel's chores, which we think a change in a peer's standing brings forward for all channels at once.
  The returning stores took three times their usual time for 2 s, to learn a minute's outcomes.

On the 16 machines that store's host was already 76% busy, so we take it that the same rise made a queue. Its lock was not measured there. [A later look](a-sites-return.md) found the cause in what the returning stores send.

## Two verdicts of `unsaved`

That run on 16 machines had one. The store had begun to send the copy, and broke off after 2,080,768 of 2,158,344 bytes. What is missing fits in its last write, as when a copy is overwritten in memory while it is sent. Nothing logged that.
The judge now asks once more for a copy that breaks off. It must still get all the bytes.

The other came in a drill that loses a store. Slots that are archived are not copied again after such a loss, on purpose, while the last reading demands two sites for as long as `retention`.
`mending.yaml` shows it with `cluster.archive_span=2` and `watch.reread=1`, on `6de71d87` too. [The judge was wrong](bugs/judge-wants-a-lost-stores-archived-copies.md).
