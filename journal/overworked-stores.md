# Overworked stores

## The problem

On 73 machines, [one store fell behind](groups-on-separate-machines.md#a-stall-that-the-move-did-not-cause) while a site was away, and channels were up to 80 s late. Its machine was 80% busy, so the first guess was a want of processors.
The store itself used 1.15 of four cores, though, and no more as things got worse. It stalled for 1 to 6% of the time. Its status first timed out half a minute before the cut, just after it had been given 72 more channels.

All of a store's decisions pass through one lock. A build that counts the turns of that lock, and can make each take several times as long, showed the same signs. With the lock 98% taken and a quarter of a core in use, the store took 48 copies in a minute, and its status took 60 s.

## What grew with the backlog

1. **A status waited for the lock once for each channel.** It now takes turns of 3 ms, like other work on many channels.
2. **An encoder gave up a stream that it could not write to for 4 s,** even while the store was answering on it. All of its uploads then went again. That deadline is deleted, since a stream that is silent is ended anyway.
3. **An upload with no answer had every init segment sent again,** in case the store had restarted. The last of those timed out in the encoder's own queue, which began it all again. They took about 30% of the lock's time. Now 32 go at a time.

## Shedding

| Measure | Why not, or why |
|---|---|
| Processor time | It was far from its limit. |
| The store's own word that it is overloaded | That goes by late ticks. A tick needs the lock only once, and the store's backlog time often read 0 while it was far behind. Nor does it say who has room. |
| **The share of the time for which the lock is taken** | Chosen. It counts a slow host, and a holder that has lost its processor. It grows with the channels, so it also says how many another store can take. |

In a run of 120 stores on rented machines, the median store read 21% when all was well, and 44% while a late source made most slots gaps. Stores that read 55 to 63% before a site was cut off read about 87% after it. None read much more, since the lock is free while it changes hands.

So a store that has been at 60% for 4 s sheds enough channels to come down to 45%. At 75% the reading no longer says how much work there is, and it sheds all that others can take.
A taker is filled to 45%, by twice what its own channels cost it, or to 60% if a full store's channels have nowhere else to go. That holds for a slow host's channels too. A store at 45% comes last for new channels and for a dead store's, and evening out keeps off it. If all are that busy, nothing moves.

## Measured

Each pair of drills ran side by side on a crowded machine, with 80 small channels and two stores at a site. In the build that counts turns, one store's turns took 9 or 13 times as long, and half a minute later another site was cut off for 18 s.
The later build also has other changes of the same day. The gain is that of all the changes together, and most of it is probably the move's.

| Times as long | p99.9 from the cut, before and after, ms | Bad slots | Slowest status, ms | Channels shed, of 40 |
|---|---|---|---|---|
| 9 | 2,875; 686 | 0; 0 | 3,694; 835 | 40 |
| 9 | 15,030; 1,505 | 308; 0 | 10,395; 794 | 40 |
| 13 | 453; 385 | 0; 0 | 790; 827 | 17 |
| 13 | 9,310; 503 | 87; 0 | 4,791; 810 | 40 |

**Shedding helps only if it comes before the collapse.** With 200 channels and turns four times as long, the store read about 45% until the site returned, and then 90%. Its channels moved too late to matter: the p99.9 was 3.1 and 5.1 s, against 3.0 to 5.5 s before.
With 300 channels and turns 11 or 16 times as long, an earlier form of the rule moved some channels or none, and the bad slots stayed at about 2,650. The store's status still took up to 9 s, and a move waits 1.5 s for it.
On a quiet machine, a trial build had the shedding and further changes to uploads that were not kept. With turns five times as long, none of its six clusters went live in the time allowed, where the old build's did and had 137 to 262 bad slots. That is not traced, and was not tried with the build that was kept.

## What twenty groups showed of the rule for slow hosts

A model that had not written [that rule](slow-machines.md) read it beside a run of 10,000 channels, in which the hosts lost 30% of their time. It emptied about 25 of 120 stores, and 138,000 slots were late.

| Fault | Change |
|---|---|
| A taker needed only spare cores. One went from 285 channels to 513, and its lock from 41 to 86%. | It needs time by its lock, as above. Guests cost it more than its own channels did, so they count double. The factor is a rough fit to a few stores. |
| A node that had once been outpaced went on losing channels at stalls of 4 to 6%. | A move needs stalls of 8%. Raising the threshold of the verdict instead left the recorded slow store with channels after 30 s in 39 of 100 draws. |
| One store was left in 14 rounds, and each round chose the takers that were then least busy. Each new taker needs links to all the channel's other nodes. | A node keeps to its takers while they have time. |
| After the site's return nearly all stores read 85%. | No store sheds while most of its site are overworked. |

## Routes and a store that stalls

A silence of 200 ms ejects a store, and routes came back when that ejection ran out, to find the store as slow as before. Now each silence of over 100 ms makes an ejection last for at least 4 s more. It starts none.
In the simulator one store was stopped for 60% of the time. The table counts the runs of 12 in which no slot took over 400 ms, from 10 to 70 s after that began. With its site dead, all 12 passed. The rule was not tuned on these seeds.

| Stalls, ms | Before | After | Worst lag before and after, ms |
|---|---|---|---|
| 50 to 500 | 7 | 10 | 1,982 and 775 |
| 10 to 150 | 0 | 11 | 2,388 and 578 |
| 2 to 40 | 3 | 3 | 2,407 and 2,376, which is [still open](bugs/routes-return-to-short-stalls.md) |

## A second reading

A model that had not written the shedding played it in `mend`'s rig, with 60 channels a store, readings that vary by a fifth or more, and guests that cost double.
The last takers of a full store's channels were filled to 60% as if guests cost no more than their own. So they became overworked themselves, and gave the channels back to the emptied store, whose cost had been forgotten.

| Stores' shares at first | Moves before | After |
|---|---|---|
| 2, 0.4, 0.4, 0.4 | 558 | 60 |
| 0.9, 0.4, 0.4, 0.4 | 855 | 96 |
| 3, 3, 0.3, 0.3 | 1,440 | 166 |

Guests now count double there too. A store between 45% and 60% stays a taker for a full one, so later rounds use the time that the estimate left over. The rig's channels have one track, which makes an emptied store look cheaper than a large one would: without `idleSegments`, the moves before were 115, 98 and 529, and after 56, 75 and 108.
The story of `TestAnOverworkedStoreIsRelievedWhileASiteIsAway` was then played 30 times, with five seeds, two loads and three slownesses. The worst lag at its end fell from 9.4 s to 5.1 s, and the most moves of its channels from 28 to 17. One run ended 1.5 s later than before.
To remember each store's cost from its last overwork helped less, and was not kept.
If guests cost three times as much or more, and the site has too little time in all, a channel still moved up to six times in the first two minutes. None of this was run on real processes, and the drills above are of the earlier rule.

## Not kept

An upload stream is one goroutine that takes the lock about four times for each upload, so a full lock starves it first. Letting it keep the lock after a long wait seemed the cure. Another idea was to have a full lock count as overload, so that repairs and hedges make way.
With the lock three and four times slower, neither changed the lag by more than runs differed. At seven times and more, the longer turns did not prevent the collapse. Both are in [experiments/overwork](../experiments/overwork).
