# A ring that grows

## The problem

A store sized [its ring](media-log.md) once, from the channels that it had as it started. One that starts empty and is then booked through the API kept the smallest, 32 MiB, until its next restart.
That is under a second of 20 real-size channels. So regions read the live edge from the disk, and a peer that ordered a draft late found its start gone.
We saw it in reading the code for [a broken answer](bugs/ring-overtakes-a-live-answer.md). The mix never showed it, since its channels are in the cluster file from the start.

## Options

| Option | Why not |
|---|---|
| Always the largest ring | 2 GiB for a store with one channel |
| Growing when the plan does | Channels that are booked for next month would take their memory today |
| Growing without the old bytes | Every draft that was being sent would break off |
| **Growing when more arrives than the ring holds, up to what the plan needs** | It follows the load by a second or so |

The bytes are copied outside the log's lock, until the last MiB. Readers keep the ring that they began with, and the old one is freed after the last of them. A ring never shrinks.

## The result

A cluster began with one real-size channel, was given 15 more through the API, and lost a site for 6 s. Each build had one run, on eight shared cores, and no bad slot.

| | Before | After |
|---|---|---|
| Lag at p99; worst, ms | 1,233; 1,285 | 560; 693 |
| Cores of stores; packagers | 0.82; 0.72 | 0.71; 0.53 |
| A store's resident MiB | 212 to 235 | 268 to 287 |

Packagers did not change, so the machine was slower in the first run, and these figures overstate the gain.

**Files keep the size that they had at the start,** since a position's file follows from it. Such a store makes a file for each 16 MiB until it restarts. That was not measured above 35 MB a second.
