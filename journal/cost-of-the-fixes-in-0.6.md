# What the fixes of 0.6.0 cost the mix

**Question.** Encoders now keep segments until two sites have them, large answers are copied out of the ring, and packagers bound their reads. Does the main job pay for that?

**Method.** `go run ./bench/mix -sites ashford`, three runs of each build in turn with fresh seeds, on a virtual AMD EPYC machine of 32 cores that ran nothing else. `0e3adf48` is before the fixes, and `ae79b0d6` has nearly all of them.

| Build | Steady lag, ms: median; p99.9; worst | Through the loss | Cores of stores | Of packagers |
|---|---|---|---|---|
| `0e3adf48` | 164; 532; 548 | 207; 461; 478 | 2.58 | 2.46 |
| `ae79b0d6` | 157; 305; 466 | 199; 359; 406 | 1.95 | 1.79 |
| `0e3adf48` | 156; 339; 340 | 192; 369; 404 | 1.76 | 1.60 |
| `ae79b0d6` | 158; 320; 452 | 193; 454; 525 | 1.82 | 1.62 |
| `0e3adf48` | 155; 346; 359 | 197; 366; 464 | 1.90 | 1.69 |
| `ae79b0d6` | 154; 390; 391 | 194; 418; 1,351 | 1.81 | 1.68 |

No slot was bad. The two builds' cores and p99.9 lie within each other's ranges, so these runs show no cost. They are too few to show one of a few percent.
The worst slot of 1,351 ms is not traced. [Earlier builds](the-last-figures.md) had such slots too, just after Ashford's return.

**Not measured.** Neither `9b6c3242` nor the first baseline ran beside these, and nothing ran at full size. One overloaded seed of the simulator, 7200004966, took about twice as long to compute as before, in one run of each on busy cores.
