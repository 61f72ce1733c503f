# The last figures

These are all the runs behind [the manual's figures](../docs/performance.md). Each comparison had a fresh virtual AMD EPYC machine of 32 cores, on which the old and the new build took three turns each, with fresh seeds. Data was in memory, except beside the other origins. No run was repeated.
Before the first two comparisons below, a program wrote to 64 GB of memory, since [a fresh machine's first turn](the-mix-measured.md#every-run) has been slow.

## The mix

`058e4844` took turns with 0.4.0, by [the earlier method](the-mix-measured.md#method), and both ran under the newer drill. The cut is given by the site's initial and the ms after an even second.
*Whole* runs from the cut until 10 s after the return. Lag is in ms, and memory is the three stores' in MB. **No run had a bad slot or a gap of its own,** and no phase had over 0.1% of the stores' time stolen.

| Build; turn | Cut | Seed | Steady: median / p99.9 | Lost: p99.9 / worst | Back | Whole | Steady cores of stores; packagers | Memory |
|---|---|---|---|---|---|---|---|---|
| 0.4.0; 1 | A 110 | 31204 | 290 / 411 | 929 / 978 | 528 / 611 | 927 / 978 | 1.90; 1.72 | 6,238 |
| 0.4.0; 1 | A 30 | 44758 | 305 / 493 | 1,614 / 1,614 | 1,503 / 1,510 | 1,614 / 1,614 | 1.87; 1.72 | 6,284 |
| 0.4.0; 2 | B 110 | 87315 | 308 / 412 | 750 / 752 | 545 / 546 | 749 / 752 | 1.99; 1.82 | 6,239 |
| 0.4.0; 2 | B 30 | 87047 | 286 / 503 | 705 / 736 | 590 / 632 | 704 / 736 | 2.03; 1.87 | 6,328 |
| 0.4.0; 3 | C 110 | 77993 | 291 / 471 | 720 / 738 | 406 / 406 | 715 / 738 | 1.92; 1.81 | 6,444 |
| 0.4.0; 3 | C 30 | 36224 | 281 / 459 | 643 / 708 | 477 / 479 | 637 / 708 | 1.87; 1.66 | 6,431 |
| One epoch; 1 | A 110 | 42831 | 259 / 363 | 1,017 / 1,126 | 1,087 / 3,120 | 1,016 / 3,120 | 1.54; 1.78 | 3,114 |
| One epoch; 1 | B 30 | 61093 | 269 / 398 | 705 / 712 | 556 / 578 | 679 / 712 | 1.63; 1.61 | 3,044 |
| One epoch; 1 | C -60 | 47245 | 241 / 368 | 486 / 534 | 358 / 359 | 485 / 534 | 1.51; 1.66 | 2,986 |
| One epoch; 2 | A 30 | 41036 | 272 / 390 | 753 / 806 | 566 / 577 | 753 / 806 | 1.62; 1.72 | 3,073 |
| One epoch; 2 | B -60 | 72197 | 237 / 354 | 614 / 628 | 437 / 486 | 611 / 628 | 1.48; 1.58 | 3,020 |
| One epoch; 2 | C 110 | 14382 | 243 / 389 | 750 / 757 | 368 / 368 | 732 / 757 | 1.47; 1.58 | 2,772 |
| One epoch; 3 | A -60 | 18418 | 236 / 400 | 860 / 908 | 486 / 498 | 827 / 908 | 1.44; 1.52 | 2,917 |
| One epoch; 3 | B 110 | 68511 | 246 / 335 | 688 / 695 | 481 / 481 | 687 / 695 | 1.38; 1.48 | 2,837 |
| One epoch; 3 | C 30 | 78697 | 238 / 345 | 579 / 586 | 379 / 386 | 568 / 586 | 1.46; 1.55 | 2,829 |
| Spread; 1 | A 110 | 62032 | 157 / 226 | 403 / 416 | 354 / 363 | 389 / 416 | 1.70; 1.78 | 2,058 |
| Spread; 1 | B 30 | 95034 | 155 / 249 | 371 / 440 | 324 / 324 | 364 / 440 | 1.79; 1.76 | 2,142 |
| Spread; 1 | C -60 | 72762 | 156 / 208 | 221 / 264 | 221 / 221 | 221 / 264 | 1.70; 1.69 | 2,088 |
| Spread; 2 | A 30 | 57140 | 155 / 264 | 432 / 461 | 323 / 331 | 422 / 461 | 1.83; 1.78 | 2,036 |
| Spread; 2 | B -60 | 89370 | 159 / 226 | 371 / 387 | 328 / 499 | 368 / 499 | 1.75; 1.73 | 2,128 |
| Spread; 2 | C 110 | 11090 | 153 / 207 | 384 / 401 | 207 / 207 | 366 / 401 | 1.75; 1.69 | 2,160 |
| Spread; 3 | A -60 | 73163 | 154 / 217 | 440 / 458 | 339 / 1,723 | 440 / 1,723 | 1.63; 1.57 | 2,084 |
| Spread; 3 | B 110 | 83503 | 153 / 204 | 372 / 432 | 327 / 342 | 367 / 432 | 1.60; 1.56 | 2,076 |
| Spread; 3 | C 30 | 84966 | 158 / 206 | 444 / 461 | 227 / 227 | 442 / 461 | 1.67; 1.65 | 2,133 |

**The slots of 3,120 and 1,723 ms are not traced,** as the logs were not kept. They ended 2.1 and 0.7 s before Ashford came back, and each was listed 1.0 s after it did. They touched too few listings to set p99.9.
One run with spread epochs (B 30) also had a slot of 642 ms in its first second, before the measured phases.

## Beside the first baseline

`058e4844` took turns with `31c723f`, each under its own drill. Two clusters ran side by side on 16 cores each, and the second of the new build had `--set cluster.spread_epochs=true`. The baseline has no encryption, groups or spread epochs, so it cannot run the mix. Both can run this:

```yaml
duration: 110s
channels: 400
bitrate_scale: 0.05
differ: true
dropouts: true
nodes: {encoders: 1, stores: 1, packagers: 1}
cluster: {retention: 40s, archive_span: 10}
archive_retention: 60s
watch: {playlists: 0.125, bodies: 0.02, reread: 0.002}
faults:
  - {at: 14s, jitter: 2s, do: kill, to: ashford, for: 20s}
  - {at: 46s, jitter: 2s, do: kill, to: brennan-point, for: 20s}
  - {at: 78s, jitter: 2s, do: kill, to: coralline, for: 20s}
```

The losses' windows run from each kill until 10 s after the restart. Cores are averaged over the whole run, and stolen time is the whole machine's. No run had a gap or an excused slot.

| Build; turn | Seed | Median lag | Losses: p99.9 / worst | Worst for A; B; C | Cores of stores; packagers | Bad slots | Stolen |
|---|---|---|---|---|---|---|---|
| Baseline; 1 | 94457 | 483 | 1,174 / 1,175 | 1,175; 811; 689 | 3.28; 2.53 | 0 | 0.8% |
| Baseline; 1 | 10024 | 491 | 1,196 / 1,205 | 1,205; 792; 609 | 3.31; 2.55 | 0 | 0.8% |
| Baseline; 2 | 78193 | 519 | 1,020 / 1,025 | 1,021; 1,025; 796 | 3.50; 2.68 | 3 | 5.0% |
| Baseline; 2 | 53201 | 525 | 1,390 / 1,423 | 1,423; 973; 768 | 3.45; 2.65 | 1 | 5.0% |
| Baseline; 3 | 84974 | 469 | 1,188 / 1,602 | 976; 1,602; 582 | 3.18; 2.38 | 0 | 0.1% |
| Baseline; 3 | 39200 | 472 | 974 / 995 | 995; 833; 602 | 3.25; 2.42 | 0 | 0.1% |
| One epoch; 1 | 91530 | 220 | 484 / 497 | 497; 490; 362 | 1.48; 1.17 | 0 | 0.2% |
| One epoch; 2 | 22010 | 217 | 437 / 458 | 458; 412; 306 | 1.42; 1.11 | 0 | 0.0% |
| One epoch; 3 | 32666 | 217 | 407 / 594 | 594; 420; 312 | 1.46; 1.15 | 0 | 0.0% |
| Spread; 1 | 46881 | 159 | 343 / 413 | 413; 367; 289 | 1.74; 1.28 | 0 | 0.2% |
| Spread; 2 | 33885 | 158 | 346 / 387 | 387; 367; 227 | 1.68; 1.20 | 0 | 0.0% |
| Spread; 3 | 55729 | 159 | 348 / 441 | 441; 359; 269 | 1.74; 1.31 | 0 | 0.0% |

The baseline's bad slots were `unsaved` by its own judge, and are not traced. That turn also lost the most time to the host, so the manual's figures leave it out. The two drills differ too, and the older one's own cost shares the cluster's cores.

## The pause

After each of those turns, `058e4844` ran two clusters of 1,000 small channels, by [the earlier method](resting-chores.md#measured): spread epochs, two cores a store, two sites' stores paused for 20 s, and 14 s more to watch.
Each watched about 12,000 slots. No run had a gap, or over 0.1% of the stores' time stolen before or after the pause.

| Turn | First cluster: seed; late slots | Second, started 2 s later |
|---|---|---|
| 1 | 14591; 0 | 40114; 66 |
| 2 | 30854; 60 | 61305; 50 |
| 3 | 72405; 0 | 59862; 30 |

So the target is **met in two runs of six**, where it was four of six. The worst run is better, at 66 against 225. Each store used 1.1 to 1.4 of its two cores after the pause.

## Serving, other origins and a host

`79755d26` took turns with 0.4.0. It differs from `058e4844` by four lines of the product, in how an overworked store is mended. At most 0.4% of the machine's time was stolen.
The playlists and the other origins were measured at the same time on separate cores, and the host after them. Each list gives the three turns in order.

| Thousands of playlists for each processor second | 0.4.0's turns | `79755d26`'s turns |
|---|---|---|
| One core, 100 channels: Lockstep | 66.9, 76.1, 78.6 | 77.1, 81.8, 69.4 |
| nginx, static file | 62.0, 57.9, 59.1 | 59.0, 58.3, 56.5 |
| nginx, as a cache | 38.7, 36.9, 35.2 | 33.5, 39.9, 28.1 |
| `experiments/viewerfloor` | 89.6, 94.5, 82.6 | 81.8, 92.3, 80.4 |
| Free on 16 cores, 2 channels: Lockstep | 65.1, 67.3, 59.9 | 68.8, 64.9, 62.2 |
| One nginx worker, static file | 69.5, 65.5, 56.1 | 63.2, 61.5, 63.1 |
| The same, as a cache | 39.9, 36.2, 35.6 | 37.9, 41.7, 33.6 |
| `experiments/viewerfloor` | 66.7, 69.0, 55.5 | 68.6, 70.0, 60.0 |

When it is free to use every core, the floor costs about what Lockstep does. On one core Lockstep's p99 was 35 to 38 ms, against 12 to 16 for nginx's static file.

The other origins were measured by [the earlier method](serving-cost.md#beside-other-origins), with Lockstep's time now read for each process.

| Processor ms for each second of a channel | 0.4.0's turns | `79755d26`'s turns |
|---|---|---|
| Three stores and a packager | 23.7, 20.5, 22.2 | 20.3, 19.7, 22.5 |
| The mean store | 7.2, 6.2, 6.8 | 6.1, 5.9, 6.8 |
| The packager | 1.9, 1.9, 1.9 | 2.1, 1.9, 2.1 |
| MediaMTX 1.17.1 | 6.6, 6.3, 6.9 | 6.3, 6.1, 7.2 |
| Shaka Packager 3.4.2 | 5.2, 4.4, 4.6 | 4.4, 4.2, 4.6 |
| Median lag, ms: Lockstep | 17, 13, 13 | 12, 12, 14 |
| MediaMTX | 77, 72, 81 | 70, 71, 76 |
| Shaka Packager | 150, 139, 138 | 137, 139, 139 |

The earlier 1.4 times MediaMTX was of an older build on a busy machine. Here 0.4.0 is near 1 too, so that fall is no gain of this release.

0.4.0 has no `bench/host`. These runs had no bad slot, and did not look for either host's limit.

| Cores; stores; channels | Median lag, ms | Worst | Cores in use at the busier host |
|---|---|---|---|
| 2; 1; 900 | 263, 260, 323 | 478, 343, 410 | 0.46, 0.46, 0.55 |
| 8; 4; 2,700 | 267, 210, 228 | 481, 345, 353 | 2.41, 2.10, 1.87 |
