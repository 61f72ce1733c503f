# Leaderless voting against a Raft log

**Problem.** The design has no leader because losing one stops everything: 1.4 s for etcd at its
defaults. But defaults are not a fair rival. The target was half the fault-window lag of Raft tuned as
well as we could, and Raft was to ship if it was better overall.

**Result.** The target is met only against Raft with an election timeout of about 300 ms or more whose
leader dies at the worst moment. **Against the best tuned Raft it is missed: the two tie on lag, and
Raft sends about half the bytes and writes under a third as much.** Voting's one measured advantage is that it
has no timeout or leader placement to get wrong.

## Method

`experiments/raft` runs the product's store core and the rivals in one
harness: 400 channels, the reference load's delays and drop-outs, real TLS sockets and syncs, no media
bytes. `raft` uses the library's timers. `heir` lets the follower nearest the leader campaign after a
fixed timeout. A name gives the kind, the leader, the timeout and the site that is killed.

Each table is six runs with fresh seeds on an otherwise idle 32-core AMD EPYC virtual machine, with 20
clusters at once, their slots out of phase. Cells are the median (range) in ms. No run had a bad slot.
The outages were 14 s and 6 s, not the reference load's 60 s. All the harm falls in the slot of the
kill, which is over 0.1% of either window.

## Clean links, killed 105 ms after a slot's end

That is in mid-burst, chosen to be bad for a leader.

    go run . --steady 16s --outage 14s vote,A raft,A,1s,A ...      # commit ccb0053

| Contender | Fault-window p99.9 | Worst slot of all runs |
|---|---|---|
| `vote,A` | 340 (337–716) | 755 |
| `raft,A,1s,A` | 1592 (1424–2093) | 2093 |
| `raft,A,300ms,A` | 750 (643–825) | 825 |
| `raft,A,150ms,A` | 523 (502–842) | 842 |
| `raft,A,80ms,A` | 448 (432–1504) | 1504 |
| `heir,A,300ms,A` | 594 (593–2034) | 2034 |
| `heir,A,100ms,A` | 395 (391–398) | 566 |
| `heir,A,50ms,A` | 348 (344–349) | 565 |
| `heir,B,100ms,A` | 332 (327–335) | 566 |
| `heir,C,100ms,A` | 344 (338–349) | 610 |
| `vote,B` | 362 (354–366) | 769 |
| `raft,B,1s,B` | 1831 (1466–2000) | 2000 |
| `raft,B,150ms,B` | 594 (546–834) | 834 |
| `heir,B,300ms,B` | 618 (612–625) | 625 |
| `heir,B,100ms,B` | 420 (418–424) | 604 |
| `heir,B,50ms,B` | 370 (366–374) | 603 |
| `heir,A,100ms,B` | 356 (353–491) | 603 |
| `vote,C` | 246 (237–366) | 468 |
| `heir,B,100ms,C` | 256 (248–349) | 452 |
| `heir,C,100ms,C` | 324 (310–346) | 448 |

| Steady state, three sites together | Median lag | p99.9 | Millicores | kB/s between sites | kB/s to disk |
|---|---|---|---|---|---|
| `vote` | 131–139 | 248–256 | 176–203 | 382–387 | 650–682 |
| `raft,A,1s` | 139–141 | 257–265 | 194–227 | 209–212 | 173–217 |
| `heir,A,50ms` | 138–143 | 257–266 | 254–300 | 222–225 | 172–218 |
| `heir,B,100ms` | 125–128 | 249–262 | 221–257 | 215–217 | 179–206 |
| `heir,C,100ms` | 166–169 | 239–257 | 226–264 | 224–238 | 181–216 |

There was no spurious election in steady state, even at 50 ms.

## 0.1% of packets lost between sites, killed at a random moment

The relay models a lost packet as a TCP stall of 200 ms plus a round trip, with no fast retransmit.
That is harsh on heartbeats. Elections are summed over 144 s of steady state. `vote,A` ran 18 times.

    go run . --steady 24s --outage 6s --loss 0.001 --phase=-1s vote,A ...      # commit 150599e

| Contender | Steady p99.9 | Fault-window p99.9 | Worst slot | Spurious elections |
|---|---|---|---|---|
| `vote,A` | 278 (247–486) | 440 (324–652) | 858 | none possible |
| `raft,A,1s,A` | 330 (266–481) | 712 (428–1162) | 1162 | 0 |
| `raft,A,300ms,A` | 346 (290–415) | 428 (324–572) | 930 | 0 |
| `raft,A,150ms,A` | 282 (262–366) | 450 (326–1260) | 1260 | 2 |
| `raft,A,80ms,A` | 306 (264–540) | 711 (349–1668) | 1703 | 7 |
| `heir,A,300ms,A` | 302 (264–407) | 352 (317–541) | 781 | 0 |
| `heir,A,100ms,A` | 724 (279–1556) | 350 (328–731) | 3116 | 63 |
| `heir,A,50ms,A` | 576 (262–2264) | 520 (343–892) | 2264 | 52 |
| `raft,B,1s,A` | 296 (261–367) | 330 (325–532) | 584 | 0 |
| `raft,B,300ms,A` | 328 (254–372) | 430 (318–567) | 588 | 0 |
| `heir,B,300ms,A` | 304 (254–374) | 415 (317–538) | 589 | 0 |
| `heir,B,100ms,A` | 424 (255–2397) | 466 (328–692) | 2397 | 43 |
| `heir,B,50ms,A` | 398 (333–1153) | 490 (328–969) | 1195 | 50 |
| `vote,B` | 350 (252–400) | 528 (372–586) | 778 | none possible |
| `raft,B,1s,B` | 267 (254–356) | 534 (394–1184) | 3184 | 0 |
| `heir,B,300ms,B` | 289 (251–416) | 482 (342–803) | 803 | 0 |
| `heir,B,100ms,B` | 397 (278–919) | 461 (339–754) | 1625 | 43 |
| `heir,B,50ms,B` | 438 (359–917) | 557 (362–608) | 1167 | 53 |

## What we had wrong

- **"An election stops everything."** All channels decide in one burst, and the log is idle for the
  rest of the slot. An election that misses the burst costs nothing: at a random moment, 300 ms Raft
  matched voting.
- **"Losing Ashford means an election."** With the leader at Brennan Point it does not, and that is also
  the fastest placement in steady state, since the second copy of a slot is made there. And with
  Ashford dead, nothing can be decided before Coralline's copies come at 180 ms, which hides most of a
  50 ms election.
- **"Raft costs an extra round trip."** Among three sites, a follower that has synced the leader's entry
  knows that it is committed.
- **"Voting has the better worst case."** With Ashford killed its worst slot took 695 to 755 ms, against
  344 to 566 for `heir` led from A or B at 100 ms or less. We traced one, in the slot of the kill: Ashford offered and died, Coralline matched it, and Brennan
  Point's copy was short. A vote needs the bytes, so Brennan Point had to fetch, and it first waited
  500 ms to be sure that Ashford would not vote. Raft needs two holders and two voters, but not the same two.

Not explained: `heir,A,300ms` needed a second election in two runs of six. A leader killed between its
two sends would leave the heir with the shorter log, but we did not confirm that. A first version of
the harness also showed elections that were our own bug: a restarted site sent no heartbeats in its
first second.

## Why voting still ships

No Raft setting was good everywhere. At 100 ms or less `heir` ties on clean links, but on lossy ones
it deposes a healthy leader every 2 to 3 s, and single slots reach 1.2 to 3.1 s. At 300 ms it is quiet,
and about 600 ms when the leader dies in a burst, which is over the 500 ms target. On clean links voting's median
p99.9 was 246 to 362 ms whichever site died, and its worst slot in any run was 858 ms. On lossy links
it too came close to or passed 500 ms.

If only the reference load's site loss counted, Raft with its leader at Brennan Point would be the
better choice, by a little. Its savings are 170 kB/s between sites and 470 kB/s of disk, beside 800 MB/s
of media at each site. The rival also leaves out what would cost it most: snapshots, a lost disk,
and one group for each set of three stores that share channels, each with its own heartbeats. None of
that was measured. The gain did not justify building it.
