# Lag through a site loss, with differing encoders

The target was p99.9 of 500 ms, and no slot over 1 s, while a site is dead or sick. **It was missed.** [earlier-figures.md](earlier-figures.md)
has today's runs, and [full-size-runs.md](full-size-runs.md) this entry's last ones. This is how we got there. Every figure is one run on separate machines, so differences of 100 ms in a tail mean little.
Lags are in ms, as median / p99.9 / worst.

## The machines came first

The first run had 50 real-size channels and one store a site. With Ashford cut off it collapsed: 4,743 / 23,209 / 23,418, and 7,582 slots late or refused.
A plain TCP test then showed that two of these machines carry 0.5 to 1.1 Gbit/s between them, in one queue that votes share. The run needed 2.
With four stores a site, so that a link is sixteen such paths, there was no bad slot. The collapse is still a finding: a link of
little more than the bitrate got streams, second fetches of the same bytes, repairs and new TLS handshakes all at once. Trunks came later, and that run was not repeated.

A wrong guess cost a round. Whole regions were 250 ms late on some slots, and we blamed packagers. A trace of each decision showed that the stores were on time.
Our reading is that the one observer's segment reads, which it makes at the moment of listing, stood ahead of its playlists. Larger runs had 16 observers, which now share the least sample.

## Finding a sick site as soon as a dead one

A slow disk or link used to be found by a late slot, on each channel for itself. Three signs show earlier, and are now a *lapse* that all of a store's channels act on:
silence, a write that has taken 200 ms (said in the heartbeat, which waits for no disk), and a round trip 260 ms over its best. With it, the third site keeps its one offer,
a new route gets its own time to wait, and a route moves back only early in a slot. These four were measured together.

| 50 channels | Before | After |
|---|---|---|
| Ashford's disks slow | 296 / 1,399 / 1,439 | 275 / 613 / 642 |
| Its links at a third of the bitrate | 280 / 2,684 / 3,608 | 278 / 905 / 925 |
| Ashford cut off | 275 / 958 / 981 | 282 / 943 / 980 |
| Brennan Point cut off | 274 / 1,148 / 1,176 | 271 / 1,335 / 1,389 |

At 400 channels this first did harm: 283 / 1,516 / 1,757 with slow disks, and over 1 s in every slot. The healthy pair, carrying everything, shunned each other for a queue,
and the sick site then looked no worse. A store now forgives a slight lapse while the other site's is grave. The next run, with another site's disks slow, had 255 / 1,009 / 1,246.

## Spread preferences against a ring

A plain ring would change pictures when a receiver dies, though the preferred encoder is well. So we built `standby`: the third site streams from both ends of the route,
which is also three streams. It keeps them in memory, and offers the sender's bytes if the receiver has not within 100 ms.

With 50 channels and five deaths each way, at different moments of a slot, the worst slot around each was 829 to 1,262 ms spread, and 641 to 991 on standby. In traces the slot of the death
was decided about 200 ms sooner. With 400, four groups of 100 channels ran side by side on their own stores, through the same faults, before the third site could step in:

| Group | Steady | A site cut off | Slow disks | Full disks | Thin links | Stores' cores |
|---|---|---|---|---|---|---|
| Spread | 200 / 637 / 680 | 277 / 744 / 824 | 266 / 879 / 953 | 271 / 702 / 742 | 213 / 853 / 916 | 6.2 |
| Standby | 229 / 703 / 831 | 272 / 778 / 848 | 279 / 1,140 / 1,245 | 279 / 795 / 829 | 253 / 623 / 760 | 6.9 |
| Standby, 40 ms chunks | 199 / 567 / 693 | 229 / 975 / 1,022 | 273 / 809 / 858 | 216 / 613 / 952 | 220 / 640 / 745 | 8.0 |
| Standby, the late site last in every order | 188 / 377 / 505 | 213 / 1,849 / 1,866 | 226 / 934 / 1,010 | 193 / 1,002 / 1,364 | 201 / 691 / 712 | 6.9 |

We had expected standby to win, since by arithmetic only it keeps every moment of death under 500 ms. But here the tail is not the slot of the death. It is queues on single paths,
and three times the bytes make more of those. **Spread stays the default**, with 104 to 109% of the bytes crossing. Stepping in did not change that: in a later run, with the late site last, it had 193 / 861 / 1,091 steady
and 233 / 724 / 827 with a site cut off, against 232 / 799 / 1,045 and 275 / 764 / 782 spread.

Putting the late site last takes 40 ms off the median, and about 200 off p99 in the first of those runs. A third of channels otherwise wait for an input that is 180 ms late. A store could work that order out; it does not.

## Long chunks against short

The second and third rows above differ only in that. Chunks of 40 ms took 30 ms off the steady median, for 15% more processor time in the stores. The stand-in keeps 200 ms, as real encoders choose their own.
`experiments/routes` runs both losers.

## What the tail is

The worst slots of a loss come 10 to 30 s into it, when what the dead site shared is copied to the third. A store fetched up to 32 MB at once, all from one peer.

| Background bytes under way from a site, while live bytes cross | p99.9, worst with a site cut off |
|---|---|
| Up to 128 MB; 2 MB as slots end (on standby) | 1,694, 4,032 |
| 6 MB; 1 MB as slots end | 1,519, 2,839 and 1,695, 2,290; 573, 979 when the late site is the one lost |
| 40 ms of the store's bitrate, here 2 MB; half as slots end | 1,152, 1,509, and the worst is now the slot of the death |

The price was slower refilling after a lost disk: see [backlog.md](backlog.md).

**Failed:** stores held archives' reads back from 350 ms before a slot's end to 200 ms after, since those are four times the bitrate. Steady p99 and p99.9 were 482 and 756, and 476 and 756, with it;
395 and 695 without. It probably only made the bursts larger, and was taken out.

Of the steady median, each sender offers about 50 ms after the floor's last frame, at all three sites alike, and the receiver answers 20 ms after the wire allows. We did not trace the 50 ms. A store's machine has 10 to 16 threads
waiting for its 4 cores as a slot ends.

## A whole window after a pause

All three sites were parted for 30 s. Playlists moved again after 0.8 s in the median and 1.2 at worst with matching encoders, 5.0 and 9.9 with differing ones, and 6.4 and 17.4 with parts. So promise 5 is missed there.

[short-window.md](short-window.md) goes on from there.

## 4,000 channels

The one run, with 250 mixed channels on each store, failed: a median of 0.7 s, slots up to 34 s late, and nine avoidable gaps. Small segments cost a stream, a digest and a sync each whatever their size,
and the stores' machines were 60% busy on average, so probably full as slots end. That was a guess; [many-small-channels.md](many-small-channels.md) has what was traced later.
Two earlier starts were abandoned, unjudged, for mistakes in our set-up.

We went through the records of the eight gaps that the report names. In each, Ashford was without power and the source had withheld 300 ms from a second site, so one encoder had the only copy.
We first suspected that its store had said "no copy" of a slot that was still owed. With Ashford long gone that would have made a gap within seconds, but three slots stayed open for 12 to 23 s and left the window undecided.
The other five were listed as gaps 2 to 4 s after Ashford's stores first answered. The holder's store then had no copy in two of the three that were read, and in the third it had one.
That fits "time wins": the returning site and the short one gave up on an overloaded third. It is as designed, so overload can lose a live slot that only one site has.

Two slots were too old for that when Ashford returned, and were gaps long before `wait_for_site`. Looking for a way, we found a fault. A site gave up on the slow holder after a second, while the slot was live, and that lasted.
The returning site took it for a long wait, and agreed after 2 s without the holder. Now a site takes it back once the slot is old, if it hears the holder and the third site has no copy.
Taking it back whatever the third site had said cost one more record for each slot, and broke the bound on repeats. A unit test shows the fault, but not that it caused those two gaps: the holder's logs were not kept.
