# The mix, with every change together

## The question

[Spread epochs](spread-epochs.md), [checkpoints beside the log](checkpoints.md), [sooner suspicion](sooner-suspicion.md) and the cuts in [stores'](spare-copies-unread.md) and [packagers'](one-object-for-a-span.md) cost were each measured alone, mostly on a busy machine.
Here `3fcf027f`, which has them all, took turns with the release `c35a30af` on a virtual AMD EPYC machine of 32 cores that ran nothing else.

## Method

The load is that of `scenarios/mix.yaml`. Two clusters ran side by side on 16 cores each: two for each store, and ten for all else. Data was in memory, and each build was judged by its own drill.
After 10 s of warming up and 14 steady seconds, one site was cut off for 20 s, and the run went on for 14 s more. A turn of the release was one such pair, and a turn of the new build three, each with spread epochs beside one epoch.

A script outside this repository pinned the nodes, sampled `/proc`, and gave each phase a window of the judge's, which leaves out the phase's last 2 s. *Whole* is the judge's own window, from the cut until 10 s after the return, and so covers the loss's last 2 s too.
`go run ./bench/mix` runs the same load and prints that window, but averages cost over the whole run.

## Every run

Lag is in ms. The cut is given by the site's initial and the ms after an even second. Cores are those of the steady phase. Memory is the peak resident size of all three stores in that phase, in MB, and its peak over the whole run was 4 to 12% more.
Stolen time is the stores' share in the worst phase. **No run had a bad slot.** The two marked * had one gap each, which the judge found unavoidable.

| Build; turn | Cut | Seed | Steady: median / p99.9 | Lost: p99.9 / worst | Back | Whole | Cores of stores; packagers; source | Memory | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| Release; 1 | A 110 | 39535 | 482 / 1,210 | 2,078 / 2,083 | 1,428 / 1,535 | 2,060 / 2,083 | 3.38; 2.93; 0.20 | 6,272 | 0.1% |
| Release; 1 | A 30 | 45417 | 495 / 1,074 | 1,010 / 1,010 | 1,132 / 1,193 | 1,132 / 1,193 | 3.66; 4.43; 0.20 | 6,363 | 0.1% |
| Release; 2 | B 110 | 51234 | 291 / 466 | 839 / 876 | 561 / 562 | 833 / 876 | 1.94; 1.69; 0.18 | 6,314 | 0.0% |
| Release; 2 | B 30 | 65048* | 274 / 424 | 669 / 715 | 570 / 571 | 669 / 715 | 1.97; 2.17; 0.18 | 6,332 | 0.1% |
| Release; 3 | C 110 | 72453 | 307 / 409 | 710 / 732 | 422 / 422 | 706 / 732 | 1.94; 1.72; 0.18 | 6,237 | 0.1% |
| Release; 3 | C 30 | 74019 | 301 / 388 | 626 / 629 | 509 / 530 | 622 / 629 | 1.90; 1.75; 0.18 | 6,200 | 0.0% |
| One epoch; 1 | A 110 | 1119 | 288 / 427 | 746 / 781 | 654 / 655 | 745 / 781 | 1.89; 2.16; 0.18 | 3,141 | 0.0% |
| One epoch; 1 | B 30 | 68578 | 302 / 451 | 775 / 776 | 560 / 564 | 754 / 776 | 1.98; 1.84; 0.21 | 3,044 | 0.4% |
| One epoch; 1 | C -60 | 44094 | 271 / 424 | 545 / 552 | 485 / 485 | 533 / 552 | 1.77; 1.98; 0.18 | 3,058 | 0.0% |
| One epoch; 2 | A 30 | 35653 | 263 / 414 | 711 / 713 | 671 / 700 | 709 / 713 | 1.66; 1.86; 0.18 | 2,930 | 0.0% |
| One epoch; 2 | B -60 | 90996 | 312 / 485 | 688 / 692 | 512 / 513 | 686 / 692 | 1.88; 1.87; 0.19 | 3,167 | 0.1% |
| One epoch; 2 | C 110 | 20516 | 300 / 447 | 808 / 841 | 441 / 441 | 799 / 841 | 1.76; 1.71; 0.19 | 3,048 | 0.1% |
| One epoch; 3 | A -60 | 90764 | 286 / 446 | 648 / 675 | 560 / 561 | 646 / 675 | 1.69; 1.81; 0.18 | 3,079 | 0.0% |
| One epoch; 3 | B 110 | 98659 | 268 / 384 | 671 / 687 | 589 / 593 | 670 / 687 | 1.66; 1.65; 0.18 | 2,962 | 0.0% |
| One epoch; 3 | C 30 | 37630 | 287 / 459 | 708 / 723 | 703 / 709 | 705 / 723 | 1.79; 1.69; 0.19 | 3,015 | 0.5% |
| Spread; 1 | A 110 | 45307 | 156 / 217 | 365 / 407 | 363 / 363 | 363 / 407 | 2.14; 2.31; 0.22 | 2,115 | 0.1% |
| Spread; 1 | B 30 | 69970 | 162 / 227 | 455 / 462 | 398 / 399 | 440 / 462 | 2.18; 2.12; 0.23 | 2,140 | 0.4% |
| Spread; 1 | C -60 | 15437 | 155 / 233 | 220 / 230 | 221 / 256 | 219 / 256 | 1.94; 1.85; 0.19 | 2,083 | 0.1% |
| Spread; 2 | A 30 | 1436 | 154 / 238 | 386 / 449 | 334 / 412 | 382 / 449 | 1.84; 1.82; 0.19 | 2,050 | 0.0% |
| Spread; 2 | B -60 | 30674 | 155 / 279 | 358 / 372 | 341 / 341 | 341 / 372 | 2.06; 1.95; 0.20 | 2,124 | 0.1% |
| Spread; 2 | C 110 | 80716 | 158 / 238 | 376 / 391 | 256 / 256 | 370 / 391 | 2.06; 2.09; 0.20 | 2,161 | 0.1% |
| Spread; 3 | A -60 | 14585 | 154 / 209 | 374 / 396 | 376 / 376 | 376 / 396 | 1.86; 1.76; 0.19 | 2,046 | 0.1% |
| Spread; 3 | B 110 | 97680 | 156 / 230 | 355 / 460 | 331 / 347 | 338 / 460 | 1.96; 2.02; 0.20 | 2,157 | 0.0% |
| Spread; 3 | C 30 | 90966* | 153 / 230 | 342 / 1,211 | 402 / 410 | 400 / 1,211 | 2.08; 1.97; 0.20 | 2,109 | 0.6% |

The release's first turn was the machine's first, and both clusters were slow, as in [an earlier trial](spread-epochs.md). It is unfair to the release, so the ratios use the median of its other four runs.

## What it shows

| | Target | Measured | |
|---|---|---|---|
| Spread epochs: p99.9; worst, over the whole window | 430; 500 ms | Medians of 370; 407. One run had a p99.9 of 440, and another a worst of 1,211. | met in 7 runs of 9 |
| One epoch | 550; 650 ms | Medians of 705; 713, against 688; 724 for the release | **missed** in 8 of 9 |
| Cores of stores; packagers, with spread epochs | 0.65 of the release's | 1.06; 1.14. With one epoch they are 0.91; 1.06. | **missed** |
| Stores' memory | 0.5 | 0.34, and 0.49 with one epoch | met |

- **Lag fell only with spread epochs.** With one, the worst slot was the death's own in every run. Sooner suspicion's gain is not visible there.
- **Spreading costs** stores 16% and packagers 7%, which is more than the cuts saved. The packagers' cuts do not show at all: the release's own runs, at 1.69 to 2.17 cores, span nearly all of the new ones.
- With spread epochs and Ashford or Brennan Point lost, each second's worst lag stays at 300 to 400 ms until 6 s after the return. With Coralline lost it stays near 200 ms, since that site's input is the last anyway.
- Part of the memory has only [moved to the kernel's cache](spare-copies-unread.md#the-ring-holds-only-the-live-edge), or would on a real disk.

## The spike within a loss

Earlier runs had a spike of 1.0 to 1.4 s, some 6 to 8 s into a loss. None of these 18 has it.
The samples of the run that reached 1,395 ms show the kernel's share of the stores' cores going from 6% to 26% and 54% in those two seconds, with no stolen time, and the packagers' cores at up to 44% just before.
So that spike was work in the kernel. We suspect the supply of fresh pages to files in memory, but have no profile of it.

The slot of 1,211 ms is another thing. It ended 2 s after the cut, the seconds on each side had 200 and 180 ms, and p99.9 did not move, so it touched few listings.
That run also had the only gap of the nine. A drop-out at one of the two remaining sites would fit both, but the logs were not kept and it is **not traced**.

Three more runs with spread epochs, on 12 cores of a shared machine, had a p99.9 and worst of 2,273 / 2,325, 1,767 / 2,037 and 376 / 454 ms, and no bad slot.
In the first two the stores' six cores were 70 to 95% busy while the stores used about two, so other work was running on them.

## Overload

`3fcf027f` then took turns with `1bb70e6d`, which spreads over ten epochs and has the old suspicion and checkpoints. All channels were small, with spread epochs, and were judged from 6 s after the start.
A cluster of 1,400 ran beside a larger one, and each was allowed 105 s in all. That was too short: four clusters gave no verdict, two of them in the machine's first turn, when its cores waited 83 s for their host.

| Channels; cores a store | `1bb70e6d` | `3fcf027f` |
|---|---|---|
| 1,400; two, through Ashford's loss. Steady p99.9, and p99.9 in the loss. | No verdict; 779, 1,828; 3,586, 3,483. No bad slot and no gap. | 434, 1,262; 771, 575; 670, 669. No bad slot and no gap. |
| 1,800; one, with no fault | Up to 23 s late. 1,841 bad slots, and no gap. | No verdict |
| 2,000; one, with no fault | No verdict | Up to 25 s late. 1,693 bad slots, and no gap. |
| 2,000; two, with no fault | No verdict | Up to 28 s late. 2,423 bad slots, of which **4 were avoidable gaps**. |

**The avoidable gaps are not traced,** and have no control. That run had seed 86382, and its logs were not kept. Its stores used only 1.4 of their two cores, while the ten cores of the encoders, packagers and judge were 92% busy,
and there were 557 ballots a second. With one core a store, the stores were saturated and the rest half idle, and there were no ballots and no gap.
So the case to try again is starved encoders in front of stores that do not think themselves overloaded. `1bb70e6d` had 650 ballots a second with 1,400 channels when those cores were as busy, so the ballots are older than sooner suspicion.
The fix of a gap in [slots that are put off](turns-and-windows.md#a-second-reading) came after `3fcf027f`.

The runs on one core were catching up with their start, and were within 2 s of live at their end. So they show stores at their limit for 20 s, and **not a lasting load of 1.3 times that**.

## The gaps, with logs kept

That start with 2,000 channels was repeated on `16af659f`, with fewer and fewer cores for the source, encoders, packagers and judge. Each store kept its two, and used 1.3 to 1.5.

| Those cores; how busy | Seed | Avoidable gaps | Late | Unfetchable |
|---|---|---|---|---|
| 10; 75% | 86382 | 0 | 605 | 0 |
| 8; 90% | 86382 | 1,157 | 5,616 | 70 |
| 7; 95% | 5511 | 151 | 3,722 | 0 |

In both runs with gaps, each store had been sent 18,000 to 40,000 short copies. The one stand-in encoder whose log was read said that it had closed segments with frames missing, though the judge says that its site got every frame.
So these gaps seem to begin in starved stand-ins, and not in the vote or in suspicion. [Their sockets had overflowed](starved-stand-ins.md). The unfetchable ones that were printed are live manifests that got 503.
`c35a30af`, with one epoch and ten such cores, did not go live in time to be judged.

## Measured again

`8ab9eadc` took turns with the release in the same way. Both ran under the newer drill, whose [relays are cheaper](cheaper-rig.md), and a short run that was not read went first. It lacks [resting chores](resting-chores.md).
**No run had a bad slot.** Those marked * had one or two gaps, which the judge found unavoidable.

| Build; turn | Cut | Seed | Steady: median / p99.9 | Lost: p99.9 / worst | Back | Whole | Cores of stores; packagers | Memory | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| Release; 1 | A 110 | 67871 | 362 / 529 | 1,570 / 1,622 | 1,660 / 2,053 | 1,657 / 2,053 | 2.33; 2.07 | 6,279 | 0.5% |
| Release; 1 | A 30 | 91635 | 326 / 472 | 1,035 / 1,051 | 918 / 918 | 975 / 1,051 | 2.22; 2.07 | 6,144 | 0.5% |
| Release; 2 | B 110 | 24478 | 278 / 388 | 776 / 783 | 1,234 / 1,337 | 1,195 / 1,337 | 2.02; 1.87 | 6,239 | 1.9% |
| Release; 2 | B 30 | 83573 | 299 / 433 | 747 / 823 | 940 / 940 | 955 / 962 | 2.21; 2.44 | 6,392 | 2.2% |
| Release; 3 | C 110 | 36152 | 290 / 441 | 651 / 700 | 525 / 597 | 647 / 700 | 2.03; 1.92 | 6,400 | 0.1% |
| Release; 3 | C 30 | 45311 | 301 / 448 | 651 / 657 | 412 / 436 | 639 / 657 | 2.17; 2.18 | 6,507 | 0.1% |
| One epoch; 1 | A 110 | 88757 | 254 / 399 | 1,038 / 1,103 | 720 / 721 | 1,030 / 1,103 | 1.60; 1.69 | 2,867 | 0.6% |
| One epoch; 1 | B 30 | 33428 | 254 / 353 | 760 / 770 | 556 / 556 | 756 / 770 | 1.63; 1.71 | 3,047 | 0.0% |
| One epoch; 1 | C -60 | 65879 | 238 / 350 | 483 / 507 | 371 / 436 | 479 / 507 | 1.53; 1.61 | 3,032 | 0.0% |
| One epoch; 2 | A 30 | 78495 | 259 / 383 | 669 / 687 | 616 / 616 | 657 / 687 | 1.80; 2.05 | 3,073 | 0.1% |
| One epoch; 2 | B -60 | 28685 | 252 / 384 | 638 / 695 | 481 / 482 | 638 / 695 | 1.75; 2.20 | 3,029 | 0.0% |
| One epoch; 2 | C 110 | 94298* | 236 / 359 | 662 / 1,185 | 480 / 481 | 653 / 1,185 | 1.51; 1.53 | 2,885 | 0.0% |
| One epoch; 3 | A -60 | 82071 | 247 / 411 | 735 / 753 | 612 / 612 | 728 / 753 | 1.74; 2.15 | 3,092 | 0.1% |
| One epoch; 3 | B 110 | 21112 | 238 / 389 | 859 / 860 | 442 / 479 | 859 / 860 | 1.61; 1.96 | 2,977 | 0.1% |
| One epoch; 3 | C 30 | 49210 | 243 / 362 | 544 / 550 | 408 / 409 | 540 / 550 | 1.78; 2.40 | 2,904 | 0.2% |
| Spread; 1 | A 110 | 39236 | 159 / 220 | 567 / 713 | 360 / 373 | 551 / 713 | 1.91; 1.92 | 2,133 | 0.7% |
| Spread; 1 | B 30 | 37183 | 155 / 307 | 378 / 509 | 319 / 325 | 374 / 509 | 1.79; 1.72 | 2,111 | 0.0% |
| Spread; 1 | C -60 | 92983* | 156 / 221 | 279 / 1,192 | 245 / 245 | 255 / 1,192 | 1.81; 1.77 | 2,132 | 0.0% |
| Spread; 2 | A 30 | 17212 | 153 / 214 | 410 / 494 | 329 / 330 | 403 / 494 | 1.87; 1.75 | 2,129 | 0.1% |
| Spread; 2 | B -60 | 53756* | 158 / 234 | 367 / 1,383 | 383 / 383 | 383 / 1,383 | 1.91; 2.02 | 2,125 | 0.0% |
| Spread; 2 | C 110 | 79557 | 151 / 203 | 467 / 478 | 212 / 334 | 456 / 478 | 1.87; 1.85 | 2,128 | 0.1% |
| Spread; 3 | A -60 | 58788 | 157 / 223 | 384 / 488 | 334 / 334 | 379 / 488 | 1.90; 2.20 | 2,083 | 0.1% |
| Spread; 3 | B 110 | 8774 | 155 / 210 | 388 / 455 | 323 / 325 | 358 / 455 | 1.87; 2.18 | 2,092 | 0.1% |
| Spread; 3 | C 30 | 29225 | 162 / 312 | 295 / 321 | 227 / 227 | 287 / 321 | 2.03; 2.56 | 2,133 | 0.2% |

- **Spread epochs met both limits in 4 runs of 9,** against 7 before. The p99.9 was within 430 ms in seven, and the worst within 500 in five. The medians are 379 and 494 ms, against 370 and 407. Whether the code, the new relays or chance made the worst slot later is not known.
- **One epoch missed in 7 of 9.** Its medians are 657 and 753 ms.
- **Processor time is missed:** 0.85 of the release's for stores and 0.93 for packagers, or 0.74 and 0.95 with one epoch. Memory is 0.34, and met.
- The machine's cores waited 13, 30 and 2 s for their host in the release's turns, and 8, 3 and 5 s in the new build's, which are three times as long. So the release's first four runs are unfair to it. Against its last two alone, the ratios are 0.89 and 0.94.
- The three runs with a gap are the three new ones with a slot of over 1.15 s, and the run with two gaps had two such seconds. That fits a drop-out at a remaining site, as above. The logs were not kept, so it is still **not traced**.
