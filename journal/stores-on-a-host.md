# Several stores on a large host

## The problem

A store [stops near 11,000 segments a second](store-ceiling.md) whatever its cores, since all its work passes one lock. It is late long before that, because a slot's segments all arrive at once.
On 8 cores, one store with 1,800 small channels used 1.8 cores and had a median lag of 1.25 s. An operator could write more stores into the file, but each then counted the whole host's cores, disk and memory as its own.

## Options

| Option | Result |
|---|---|
| Shards hidden inside one store | Not built. A witness's stamp is a position in one log, and a voter is one store, so one shard's rollback would pass unseen or disown them all. |
| Several stores in one process | Not built, so not measured. It might save part of the cost of splitting (below). The stores would share a heap, its collections and any panic, and budgets would still be needed for those that systemd runs. |
| **Several processes** | Chosen. The protocol, the stored formats and the plan's keys are unchanged. |
| A group for each store of a host | Each group needs its own packagers in every region. With 400 channels, four groups took packagers from 1.35 cores to 2.09. |
| A `pair` key, so that a channel's stores have the same number at every site | Built, and taken out in the commit "Take out pairs of stores". See the wrong guess below. |

## What a host is

Stores of one site share a host if their addresses do, which is how `lockstep host` and the check of folders already went. An identity from the kernel would have seen through DNS aliases, but would also have
joined containers that have their own limits. `127.0.0.1` is exempt, since trials use it to stand for many machines.

**Disk.** A fixed share would put the old store over its limit at the moment of growth, at all three sites, and pause publishing. So each store counts what it has, and an equal part of what is free.
Those add up to the file system exactly, and no two keep the same bytes in reserve. A store's figure grows as it fills, so bookings are also checked against the host's sum.

**Links** needed nothing: a site's stores already divide its background traffic. Nor did **witnesses**, since a store exchanges stamps only with other sites and with packagers.

## Measurements

All are from `go run ./bench/host`: channels of six tracks at 0.005 of real size, with one epoch, differing encoders, no delay on links, data in memory, and the third site down. Each run watched 12 s, and none had a bad slot.
Lag is in ms. These ran on a 32-core AMD EPYC machine, of which the source, encoders, one packager and the judge had 16.

| Cores | Stores | Channels | Median lag | Worst | Cores in use |
|---|---|---|---|---|---|
| 2 | 1 | 600 | 308 | 463 | 0.75 |
| 2 | 1 | 900 | 391 | 1,182 | 0.93 |
| 2 | 1 | 1,200 | 484 | 1,058 | 1.04 |
| 2 | 2 | 900 | 280 | 369 | 0.75 |
| 4 | 1 | 1,500 | 648 | 2,120 | 1.57 |
| 4 | 2 | 1,500 | 362 | 481 | 1.50 |
| 8 | 1 | 1,800 | 1,254 | 3,761 | 1.84 |
| 8 | 2 | 2,700 | 470 | 1,157 | 2.30 |
| 8 | 4 | 1,800 | 264 | 387 | 2.57 |
| 8 | 4 | 2,700 | 404 | 963 | 3.68 |
| 8 | 4 | 2,700 | 298 | 415 | 2.87 |
| 8 | 4 | 3,600 | 453 | 1,436 | 4.54 |
| 8 | 8 | 2,700 | 359 | 491 | 3.66 |

Those with several stores had `pair`, but for the one with a median of 298. The host stole processor time in the runs of 3,600 channels, of 4 cores and of 8 stores.

At a median lag of about 400 ms, 8 cores thus carry 3 times the channels of 2. These are single runs. A host of 2 cores did better with two stores than with the one that it is given, and against that the gain is nearer 2.5.

The final code ran on the same kind of machine. So 8 cores carry three times the channels at a lower lag, and not four times. A channel costs 1.3 to 1.6 times the processor time that it does on 2 cores.
We have no profile that says how much of that is the split, and how much a busier machine.

| Cores | Stores | Channels | Median lag | Worst | Cores in use |
|---|---|---|---|---|---|
| 2 | 1 | 900 | 399, 338, 342 | 716, 495, 478 | 0.96, 0.67, 0.65 |
| 8 | 1 | 900 | 348 | 462 | 0.76 |
| 8 | 4 | 2,700 | 341, 306, 307 | 683, 430, 446 | 3.71, 2.94, 2.87 |
| 2 | 1 | 1,200 | 428 | 729 | 0.94 |
| 8 | 4 | 3,600 | 457, 420 | 1,227, 1,080 | 4.41, 3.90 |
| 2 | 1 | 1,200, spread epochs | 103 | 238 | 0.86 |
| 8 | 4 | 3,600, spread epochs | 94 | 241 | 3.79 |

These too ran on the final code, twice each, on 12 quiet cores of another machine, of which the rest had 4.

| Cores | Stores | Channels | Median lag | Worst | Cores in use |
|---|---|---|---|---|---|
| 1 | 1 | 400 | 278, 289 | 357, 387 | 0.35, 0.36 |
| 4 | 2 | 1,200 | 245, 255 | 363, 408 | 1.26, 1.20 |
| 4 | 2 | 1,600 | 311, 312 | 459, 445 | 1.46, 1.35 |
| 4 | 1 | 800 | 538, 285 | 1,410, 546 | 1.07, 0.85 |
| 4 | 2 | 800 | 179, 194 | 227, 301 | 0.83, 0.91 |
| 4 | 4 | 800 | 155, 159 | 239, 260 | 1.02, 1.04 |

**The cost of splitting** the same channels on the same cores is within the noise at 400 channels for each store, and about a fifth at 200. With 100 channels each, three sites and four regions, four stores cost 1.65 times one.
A store for each core lowers the lag a little more and costs that fifth, so a host gets one for every two.

**Growth on air** was tried with one store at each site becoming three or four, and a host then killed. With 16 encrypted channels in parts, there was no bad slot in 30,048.
With matches that began during the growth, and ffmpeg uploading to the old stores, two runs had none in 2,932. A third shared its cores with a linter and tests. It had 32 late slots, all on ffmpeg's channel, beginning before the growth.

## A wrong guess

Rendezvous hashing deals each site's stores independently, so with four stores each sends its votes to four peers at a site, in batches a quarter of the size. We blamed that for the 1.65 above, which came from a first run on a busy machine.
With `pair`, 4 stores on 4 cores and 600 channels took 0.91 and 1.00 cores, against 0.80 and 0.93 without; a third pair of runs was disturbed. With 800 channels on spread epochs it was 1.15, 1.20 and 1.28, against 1.22, 1.24 and 1.25.
About 3% does not pay for a key in the plan and a wait for the version gate.

## Found on the way

`lockstep check` took its list of stores once. When a store joined during a watch, it asked only the old one, and reported 123 slots as unsaved. It now follows the plan.

## Left over

- Stores do not know of an encoder or packager on their host, and still need `GOMAXPROCS` for that.
- Stores that `taskset` or a cpuset gives cores of their own are booked for too few, unless they have `GOMAXPROCS` too.
- `--can-stop HOST` answers for the whole site, so it may refuse for a channel that the host does not carry.
- `lockstep host` has no part in restarts, and systemd needs one unit for each store.

## A second reading

A model that had written none of this read the code, and found no loss or wrong answer. `check` reads copies from a store that joins during its watch, but does not probe it, so that store's outages excuse nothing.
