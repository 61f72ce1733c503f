# Mending

## Problem

A dead store left its channels one site short until a person moved them, and any other site's loss then paused them. With hundreds of machines, some store is always dead.
`scenarios/mending.yaml` with `manual_placement: true` shows it: a cut of 11 s, half a minute after a store's death, gave 84 bad slots on four channels.

## Where a move is written

| Option | Why not, or why |
|---|---|
| A `moves` entry to another group | It changes all three sites and the packagers, over a minute, to replace one store. |
| A new key of the channel | `apply` would see the cluster's edits as conflicts, and every scheduler's ETag would go stale. |
| **Assignments in the channel's record, beside its keys** | Files never see them. `Tenures` and `EncoderOf` obey them, so voters, encoders and packagers needed no new message. |

The channel joins the share of the new store's whole group, as in a move. A share for each store would save links, but recovery and borrowing
rest on all shares of a group being alike. To bound the links, a failed node's channels go to four others while those have room.

An assignment has no notice, since the voters decide the slot. Its time is the leader's, and a source may run two minutes behind that. So it is marked to be made at once.

## When a node has failed

Every member hears every report and keeps its own verdicts, so a dead leader's successor need not count 10 s again.

| Rule | Against |
|---|---|
| No store that is in touch has heard the node either | A leader that is itself cut off |
| The channel's other two voters are in touch | A move that nobody can decide |
| The taker was steady as the node fell silent, or has been for a minute | The first host of a site to start taking everything |
| A sick disk is left if another of the channel's is sick too | An archive's outage, which fills every disk |
| Probation doubles with each lapse | Two stores that fail in turn |

## What we got wrong

- A sick store was given 10 s, as a dead one is. Its first slow write shows in a report up to 1.5 s late, and 7 of 100 simulated runs of that story missed 15 s.
  The simulator's reports were at fault too, since they drew a write's time afresh. We corrected both at once, and it now has 8 s.
- A store with a crawling disk still talks, so its peers never made up its copies. The drill's count of copies showed that. They now go by the assignment.
- Once all three members had been replaced, an operator's old file named none of them. Other stores now name the members in their 503.
- The judge asked a site's stores for a copy in turn, so a replaced store that hung hid its successor's.

## Measured

These are drills on four cores of a machine that was busy with other work. Encoders differ, and channels have a twentieth of real size or less. Times are seconds from the fault, for the last channel.
"Encoders" is the start of the first whole segment. Copies are counted only once the other two times are known, so those figures are upper bounds.

| Fault | Runs | Channels hit | Three voters | Three encoders | Two copies | Bad slots |
|---|---|---|---|---|---|---|
| A member's store and its encoder die; later another site is cut off | 10 | 2 | 11.2 to 12.9 | 9.8 to 11.7 | 12.2 to 14.1 | 0 |
| The same, in a cluster of 120 channels | 1 | 40 | 11.9 | 11.6 | 15.4 | 0 |
| The same, and one channel is a feed that ffmpeg encodes | 1 | 2 | 12.1 | 12.0 | 14.4 | 0 |
| With parts: a member's syncs take 1.5 s | 1 | 2 | 12.1 | 12.0 | 12.7 | 0 |
| Then the leader's writes fail | 1 | 2 | 12.4 | 12.0 | 13.7 | 0 |
| Then the next leader and its encoder hang | 1 | 2 | 11.8 | 10.0 | 11.9 | 0 |
| `mending-disks.yaml`: writes fail at one site | 1 | 4 | 10.5 | 10.1 | 12.6 | 0 |
| 22 s later a second site's disk crawls | 1 | 4 | 13.1 | 12.7 | 49.3 | 0 |
| Then the third site's encoder dies | 1 | 4 | | 10.1 | | 0 |

The 49 s was because a new voter took no copy of the slots before its own, so they waited for the archives when a second of their stores failed. [It now does.](holdings.md#back-to-two-sites)

We first ran the ten drills five at a time on those cores. Six had bad slots, and two of those never showed as mended. We take that for a lack of processors, since lag was seconds on
channels that no fault had hit. The table's ten ran two at a time.

A tester later held a whole cluster of 36 channels to one core beside 40 busy loops for about 100 s, and killed a store and its encoder meanwhile. Nothing moved during that.
63 s after it, the dead nodes' 12 channels moved once each, and no other did. A node takes channels only once it has been steady for as long as the failed one has been away,
up to a minute. That is longer than those drills, which may be why two never showed as mended.

In the simulator, 1,200 seeds of eight stories passed (`go test ./test/sim -run MendingKeeps -mending-seeds 1200`). It has one encoder at each site, so encoders' moves are only in `control/mend`'s own tests and the drills.

## The pace of repairs, for a whole site

Each store [paces its repairs](backlog.md) by the delay on its link, which all of a site's stores see alike. But each also had a least pace of its own, for when slots end: 1 MiB or one segment under way.
Those added up. A site's stores now share the 1 MiB, each counts only its own channels, and one whose segment is over its share rests afterwards.

The table has what live lost to the repairs, in ms, and how long they took. Each cell is three simulated runs, with 12 channels, links of 2.5 times their bitrate, and 50 s to copy.

| Stores at a site | Site lost, before | After | Site empty, before | After |
|---|---|---|---|---|
| One | 38 to 104; 12 s | The same | 4 to 36; 12 s | The same |
| Four groups | 140 to 326; 11 s | 40 to 44; 15 s | 40 to 43; 9 s | 24 to 40; 13 s |
| Six in one group | 204 to 260; 11 s | 20 to 40; 20 s | 60 to 142; 9 s | 20 to 24; 13 s |
| Twelve groups | 200 to 320; 9 s | 0 to 40; 43 s | 40 to 240; 8 s | 20 to 40; 28 s |

So a store with a single channel repairs slowly. A site of four groups that came back after ten minutes with its disks cost live 40 ms at most, in six runs.
