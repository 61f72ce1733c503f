# Placement by load

## Problem

A new channel went to the group with the least bitrate, though small channels cost by their tracks and machines differ. Nothing was ever refused.
New machines stayed empty until someone ran `place`. A dead packager also stopped its region's recorded reach for good, so no ended channel could leave the stores.

Every figure here is from one run on four cores of a machine that was very busy with other work, unless it says otherwise.

## What counts as load

| Option | Why not, or why |
|---|---|
| The host's idle time | Neighbours would cause refusals and moves. |
| The process's own time alone | It shows neither tonight's bookings nor the last second's creations. |
| The plan alone | It misses a slow machine and a packager's viewers. |
| **Bookings over time, plus whatever a node is measured to use beyond them** | Chosen. Evening out compares only bookings for each core, and measurement can veto a move or shed load. |

The first formula subtracted twice the estimate from the measured time. A node that gave a channel away then looked busier, and would have been emptied.
The first estimates, taken from the sizing for low lag, were three times what stores use, and would have refused 1,000 small channels on four cores.

Reports go to all three members, since each validates creations and any may lead next. With 10,000 channels a creation costs a member 0.37 ms where it took 0.25,
and the bookings take 42 MiB. The busiest round of evening out takes about 120 ms, so it lets go of its lock between pools.

## How a channel moves

A `moves` entry would change the channel's keys and ETag under its scheduler, so evening out uses assignments, as mending does. Each site balances by itself.
Left at that, sites would choose different channels, and each would need links to two groups. So a site waits for the channel that another has just moved, and takes no other in its place.

In the first drill a store that came back went to 26 channels, against 17 at the others, and then to 20. A round counted the load at that moment, before the last
round's moves had taken effect. It now counts the load after them.

| Run, with 60 channels and differing encoders | Result |
|---|---|
| A third group joins two | Stores go from 30, 30, 0 to 21, 21, 18 at each site in 149 s, of which 60 are probation. No gap, no bad slot |
| `scenarios/drained-group.yaml` | Empty in 80 s. No gap, no bad slot |
| 1,000 creations from 50 clients, over three groups | 333, 332 and 335 |

## Packagers

| Worst listing, with four packagers in a region | Before | With handover |
|---|---|---|
| One is killed | 645 ms | Not run |
| One falls silent | 521 ms | 995 ms, in another region |
| One is held to half of the time that it uses: at the other packagers | Not measured | 835 ms |
| The same: at that packager, whose viewers stay | 32 to 48 s in three runs | 1.5, 34, 38 and 39 s |

Two owners already hide a dead one, so handing over only restores the redundancy. **The aim of 1 s is missed for viewers who stay on a starved packager.** The first run's 1.5 s was luck.
It hands over in about 10 s, but serving the same viewers as a proxy costs it nearly as much. So it then fails `/healthz` and leaves the caches' routes.
Redirecting viewers was rejected, since they may be unable to reach a packager's own address.

A tester then told two faults apart, with 24 small channels and 300 viewers on four cores of a busy machine.

| The packager gets | Worst listing there | At the others |
|---|---|---|
| Half of the time that it has: it is paused for 95 ms of each 190 | 520 ms | 526 ms |
| Half of the time that it needs: 0.028 cores | 32 and 39 s | 0.6 and 2.0 s |
| The same, while a proxy that is itself stalled gives its owners 10 s before it turns to the stores | 0.9, 29, 32 and 35 s | 0.5 s at most |

So the aim was met in the one run at half of its processors, and is missed when its work is twice what it can do. The logs then show a feedback: after some seconds its links
all drop, and its new connections time out again and again. The drill sharpens that, since at 0.028 cores it answers 60 ms of work with a pause of 2 s, which is a link's limit.
We guessed that needless links to the stores began it. The last row shows that it begins without them, so that change was not kept.

## One address for a site

Passing on whole copies, as in a move, would need every store to have every channel, and would hold each segment until its end. A store streams the request
instead, and looks the channel up as a packager does. Behind a TCP balancer, with ffmpeg under a supervisor, media resumed five slots after the channel's store was killed, in ten runs of ten.

## Memory

A node now keeps one indexed list of the other nodes across changes of channels. An idle packager at 40,000 channels went from 75 to 71 MiB, against 40 at 400. The aim of 1.2 times
is still missed. It holds the nodes three times: from its own file, from the plan, and merged. Reading a 5 MB file at the start also leaves 6 MiB of the collector's tables.
The aim needs a share that has only the nodes which it deals with.

Three waves of 288, 220 and 295 matches ended and were archived. A member store's live heap went from 7 MB to 18, 19 and 20, and a packager's from 15 to 31, 33 and 35.
So the first rise is pools, caches and connections that have reached their peak. The rest includes ended channels' records, and the recorder's list of archived init segments, which has since been bounded.
