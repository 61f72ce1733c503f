# Hedges, and spare copies last

## The problem

Lag through a site's loss missed its 500 ms both at real size and with many small channels. We traced each step of each slot in the stores.

- **A death.** It was noticed after 220 ms, the first byte came 100 ms later, and a third of a slot then took 267 ms to cross a 2.5× link. Each waited for the one before.
- **The burst.** With 417 small channels on two cores, a copy reached the core a median 160 to 200 ms after the burst began. The sender's waited as long as the two that nobody needed.
- **A limit.** A store has 1,024 live fetches from a site under way at most, and with one peer left they all come from that one. A slot that found no room was not looked at for 500 ms.
  The trace showed such refusals. They fit the 1% of listings at 1.1 s in a drill of 1,800 channels, but that drill was not traced or repeated, and the simulator did not reproduce it.

Drop-outs at the sender and channels' ends were wrong guesses: in small drills neither gave such lags.

## The changes

1. The third site *hedges*. When one end of a route has been silent for 100 ms as a slot ends, it gets the other end's bytes. No route or picture changes, and hedges back off.
2. A stream whose route has turned waits until the slot before is decided.
3. An upload stream leaves small spare copies unread until the store has a lull.
4. A live fetch that finds no room takes its turn, as other classes do.

Worst simulated lag in ms, over nine moments of death:

| Design | Ashford | Brennan Point | Coralline | Steady bytes |
|---|---|---|---|---|
| Before | 955 | 843 | 869 | 1 |
| Hedges | 797 | 651 | 705 | 1 |
| **With the second change** | 799 | 641 | 703 | 1 |
| `standby` | 509 | 557 | 319 | 3 |

The second change gains up to 54 ms at other moments. **`standby` stays off.** It would triple the bytes between sites all the time, to take 100 to 400 ms off one slot of each loss.

On real processes, in one run of each build on a quiet box of 32 cores, with no bad slot. The changes were measured only together.

| Median; p99.9, ms | `ca6ccbe9` | After |
|---|---|---|
| 60 real-size channels, `experiments/routes/worst-moment.yaml` | 302; 1,329 | 190; 700 |
| 417 small channels, two cores a store: steady | 357; 568 | 235; 350 |
| The same, Ashford cut off | 432; 586 | 333; 551 |
| 600 on 3.25× links, Brennan Point cut off | 537; 1,123 | 420; 710 |
| 750: steady | 499; 780 | 428; 676 |
| The same, Ashford cut off | 544; 890 | 569; 908 |

Three shorter runs of each build in turn followed, with only that scenario's first two cuts, of 2 s each, beside the small channels.

| p99.9, ms | `d3f2ee30` | After |
|---|---|---|
| 60 real-size channels | 12,631, 865, 828 | 688, 683, 712 |
| 417 small channels, Ashford cut off | 1,565, 876, 1,057 | 542, 641, 530 |

The first old run waited 93 s for its host's processors, and had 594 bad slots at real size. No other had any. The second new run of small channels had one gap, which the judge accepted, and a worst lag of 1,360 ms.

**Every target through a loss is still missed.** The third change does nothing for channels with a feed or with evidence, whose copies are compared, nor for outside encoders, which use no streams.

We did not have encoders hold spare copies back. They learn of a death up to 200 ms after their store does, which would fall on the worst slot.
