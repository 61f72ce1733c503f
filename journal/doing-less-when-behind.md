# Doing less when behind

## The problem

At full size, with a site away, a store whose host lost 60% of its time fell tens of seconds behind, though its lock had been only 20% busy. Its own uploads fell from 930 a second to 80, and it made 268 ballots a second.
We starved a real store of 139 channels, and had a throwaway build log what its core did in each slot. At a quarter of its usual time it first decided 705 of a slot's 834 segments, since queued work shares syncs and envelopes. Six seconds later it decided **none**.

The guess had been ballots. They were the smaller part. A dump of its goroutines showed 690 fetches in the queue for the core's lock. Once Go's mutex has kept a waiter for 1 ms, it goes to each in turn for one call.
An upload takes about five calls and a link one for each envelope, so each got one step for each round of the crowd. Slots then timed out for want of an upload, which made more fetches.

## The measure

*Behind* is the longest that the store's timers, its inbox, or the copies that it is to send have waited in the last 2.5 s. The last comes from its encoder's progress reports, and so includes what that holds back.

| Not chosen | Why |
|---|---|
| The age of the oldest open slot | The sound peer of a slow store reads the same. |
| How long it has had runnable goroutines | One that waits for the lock, or whose processor is stolen, is not runnable. |
| How long all peers' envelopes take to come | Built first. It counts a full link, and read 820 ms for a minute after paths had become longer. |

A feed's copies may still be in ffmpeg, so they do not count. An encoder that is itself late with finished copies makes its store read as behind.

## The changes

1. **The lock.** Envelopes and the ends of fetches wait in an inbox, which takes one place in the queue, and one turn of it shares a flush. Reads take one place too. After a whole turn of other work, upload streams get a turn.
2. **Slack.** Routes, fetches and spare copies wait longer by twice what the stores that a slot needs are behind. The only peer keeps its route through a silence.
3. **Standing aside.** A store that stays behind names, in its envelopes, the slots for which it goes last in each order. That takes no message for each channel, and all sites turn at one slot.
4. **A receiver that stands aside** does not write its own copy unless that is needed.
5. **Streams** go on until a store is half a segment behind. One late tick used to end them, which cost each slot a round trip through the slow store.
6. **A sender that is behind** fetches the copy that its only peer has offered, and does not wait for its own to bring a ballot.

Packagers also read from the other holder and ask fewer questions, and repairs and the scrub make way. Those were not measured alone.

## Measured

`go test ./test/sim -run SlowSpells/both -v -spell-seeds 6` has a site away, and one of ten stores at a time losing 30 to 80% of its time. They are 25% busy when well. Each row adds to the one above, on the same spells.
The simulator has no lock, so the first change does not show. No run had a bad slot, and processor time and bytes between sites moved by under 4%.

| 18,000 slots | p99 | p99.9 | Worst, ms | Ballots |
|---|---|---|---|---|
| Before | 1,032 | 2,746 | 3,214 | 1,538 |
| Slack for routes | 1,008 | 3,297 | 4,047 | 116 |
| The rest of the slack, and standing aside | 1,128 | 2,498 | 3,358 | 24 |
| The receiver's own copy | 928 | 1,412 | 2,157 | 24 |
| Streams | 752 | 1,447 | 2,369 | 20 |
| The peer's copy | 738 | 1,334 | 1,923 | 22 |
| As it was kept | 747 | 1,340 | 1,911 | 14 |
| Before, with stores that have next to no work | 683 | 961 | 1,600 | 1,256 |

**Waiting alone made the tail worse.** The ballot had at least let the sound store's copy pass the slow store's uploads. The gain comes from taking work away.
The rows above the last two had the first form of the measure. With all sites up and four seeds, the first five changes took the p99.9 from 713 to 544 ms, and ballots from 313 to 45. Standing aside after two late half-seconds of five, and not three, gave 1,326 for 1,447. It was not kept, since one stall could then change pictures.

On real processes, one store of 140 channels was starved for 22 s while a site was away, with nowhere to move them. It needed about 0.35 cores. These are single runs, side by side on a crowded machine, and the later build also has that day's other savings of the store.

| Cores | p99.9 before; after, ms | Ballots | Bad slots |
|---|---|---|---|
| 0.2 | 3,924; 991 | About 1,400; 0 | 0; 0 |
| 0.12 | 19,838; 24,384 | Hundreds in both | 1,684; 2,571 |

In the first run the store never stood aside, since its peer's own waits were too noisy. So that gain is the lock's and the slack's.

With 300 channels, a second store to move to, and 0.08 cores for 36 s, the worst lag was 39 s before and 29 s with all of that day's changes. There were 3,401 and 2,203 bad slots, in one run each, and 9 and 18% of the machine's time was stolen.
The judge called five of the later ones unsaved. For three, the starved store's site gave no answer. The other two were not traced.

## What stands in the way

- **The targets are missed.** A slot cannot be decided while a store that it needs is stopped, so stalls of 500 ms leave no room for a p99.9 of 500.
- **A third of its time is too little, and the later build did worse there.** Catching up with no uploads at all took 290 µs a segment, which is 0.12 cores for those channels. Progress reports and questions come on top, and are not shed. Only moving helps then.
  Uploads that used to starve now take their share, and the store is slower to eject itself. That is a guess, and was not traced.
- A store that stands aside is found only after 1 to 1.5 s, and a channel with its own order keeps its sender.
- A site's loss still starts a fetch for each copy that it held, 10 s later.
- `Overloaded`, `Saturated` and `BacklogTime` all stay. The rule for gaps and the encoder's holding back depend on them, and the new figure has not been tried in their place.
