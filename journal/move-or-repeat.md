# Move or repeat

## The problem

While a site is away, each slot needs one particular store at each of the other two. If a tenth of the hosts are slow, 19% of the channels wait for one. At full size, 92 and 115 of the slowest 116 slots did.

There are two ways round a slow store. To *move* is to give its channels to another. To *repeat* is to have a second store stand by at each site, and take the slots that are late.
We expected that a p99.9 of 500 ms would need repeating, since no move can hide a stall that is shorter than the move.

**Repeating is safe, and is not shipped.** Alone it gained about as much as moving, and on busy stores it lost. At today's load, both gained less than having the slow store do less. It pays on top of quick moves, when stalls are long or stores are busy.
The code is in [experiments/repeat](../experiments/repeat).

## A vote that is safe

Site A is away. B1 and C1 are a channel's *primaries*, and B2 and C2 its standbys. Only the primaries have an encoder, which is on the same host and stalls with its store.

| Form | Votes for a slot that is on time | Why not, or why |
|---|---|---|
| Either store votes for its site | 2 | B1 and C2 decide one copy, while B2 and C1 decide another. |
| Two sites' offers decide, with no vote | None | That is safe only if one copy alone may be offered. But a slow host's encoder is slow too, so either site's must do. A gap, and a packager's proof that it is fresh, would need all four stores. |
| Five or six fixed voters | 3 or 4 | None can do without any site and one store more. Lose A and C1, or B and C2: the two quorums that are left have no store in common. |
| Nine fixed voters: two of three stores, at two of three sites | 4 | It needs no change of voter set. But each slot has twice the votes and syncs, even with no fault, and each group a third store at each site. |
| B2 is given A's seat, by today's change of voter set | 2 | B1 and B2 could decide a slot that is at one site, so C2 must hold bytes without a vote. Worse, if B is lost as A returns, two healthy sites have no quorum. |
| **Five voters while A is away. B1 and C1 weigh 2, the rest 1, and a quorum is 4 of 7.** | 2 | Chosen. |

The weights give all that the others lack:

- B1 and C1 are still a quorum. A slot that is on time takes today's three messages, five syncs and one crossing, and with all sites there nothing changes at all.
- Either primary is a quorum with both standbys. It sends them its copy once the slot is 60 ms later than its route should take. That needs one more crossing of the bytes, and two more copies on disks.
- No site weighs over 3. So every quorum has the bytes at two sites, and any two sites have a quorum, even before the standing by has ended.
- Every quorum has a primary. So only today's three voters lead ballots, and a record keeps its format.

A first offer, a promise, a vote, a seal and a packager's lease all go by the same quorums. A packager asks the standbys when a primary's answer is late.

It hides one slow store of the four. With two, which 5% of the channels have, the slot may wait for the quicker. It cannot hide both encoders being slow (1%), nor a slow one whose peer had a drop-out (0.08% of slots).

### The model search

It drives the state machine, with any record heard at any later time or never. No bound has two outcomes, a slot at one site, or a packager that is wrongly fresh.

| Bound | States |
|---|---|
| Two copies and a gap; ballot 0 and one more, led by a primary or by A | 9,696 and 7,520 |
| Two more ballots: both primaries', or a primary's and A's | 401,376 and 350,144 |
| Two disks lost in ballot 0; one lost with a ballot more | 512; 58,176 |
| Standing by begins, or ends, with two copies and ballot 0 | 471,272 and 124,724 |
| It ends with one copy in each voter set, and a ballot more | 4,671,756 |
| It begins so, and A never hears of it | 599,200 |

The last bound did not finish in ten minutes when A could hear. The search takes the successor's own Paxos on trust, and a store that has lost its disk knows that it has. A lease is an answer that stays true, with no clock.

Eight rules were broken on purpose, and it found each: the first and fifth forms above; any two sites opening ballot 0, promising, or answering a packager; a standby that forgets; two of the three usual voters ending the standing by;
and a record that is counted outside its voter set. In that last, A returns unaware, and takes its own vote and B1's for a decision. Records already name their voter set, but today the quorums never differ.

## The measurements

**These figures come from a small simulator of queues, and not from the product.** It has 80 stores with the reference load's delays, and Ashford away. A tenth of the hosts lose 30 to 80% of their time, in spells of 2 to 60 s.
Stalls are short (2 to 40 ms, as stolen time is) or long (50 to 500 ms). A store is one queue, with a profile's shares of work, and its 40 channels stand for 250. Each cell pools six seeds and 576,000 slots. The simulator was built and corrected on other seeds.

It is kind to the new designs:

- An oracle makes the moves, from the moment at which a spell begins. They are free, take the encoder too, and go to any well store of the site.
- The standbys are seated from the start, and a primary knows at once whether they are behind.
- A store knows after 1 s that it is slow, and is never wrong.

### Against the real cores

| Today's design, stores a quarter busy: median; p99; p99.9; worst, ms | This simulator, with no moves | `test/sim` at `c4e92386` |
|---|---|---|
| No slow host | 219; 316; 369; 413 | 264; 344; 393; 408 |
| Short stalls | 221; 506; 1,100; 1,999 | 280; 597; 1,138; 2,020 |
| Long stalls | 221; 1,097; 1,663; 3,159 | 284; 968; 1,329; 2,098 |

`test/sim` had 24,000 slots with stalls and 6,000 without, never two slow stores at once, and no slow encoder. The two runs at full size had a p99.9 of 1,823 and 6,956 ms, which is about what this one gives with long stalls, for stores that are 25 and 40% busy.
It has no lock, so it cannot show a store that collapses while it has time enough, as real ones have.

### Stores that are a quarter busy

Lags are p99; p99.9; worst, in ms. Every median is 221 to 233, and no slot was late. Each row from *less work* down includes it. The last three columns are for long stalls.

| Design | Short stalls | Long stalls | Work | Bytes between sites | Moves of a channel in a minute |
|---|---|---|---|---|---|
| Today, with a move after 20 s | 506; 1,142; 3,153 | 1,032; 1,620; 4,254 | 0.98 | 1 | 0.4 |
| No extra ballots or repeats, and no moves | 501; 1,150; 1,692 | 1,091; 2,037; 4,106 | 0.94 | 1 | 0 |
| That, and a store that is behind serves no archives | 500; 1,103; 1,664 | 1,077; 1,848; 2,878 | 0.94 | 1 | 0 |
| Or a slow store is its routes' receiver | 445; 605; 1,232 | 756; 1,290; 2,823 | 0.93 | 1 | 0 |
| Or a slow receiver leaves its own uploads unread | 414; 596; 895 | 944; 1,604; 2,829 | 0.92 | 1 | 0 |
| **Less work:** all three | 388; **490**; 876 | 747; 1,168; 2,328 | 0.90 | 1 | 0 |
| Move in 6 s | 365; 477; 921 | 594; 1,016; 2,290 | 0.93 | 1 | 0.9 |
| Move in 4 s | 360; 468; 938 | 544; 987; 2,134 | 0.93 | 1 | 1.1 |
| The same, and the encoder stays | 360; 471; 969 | 616; 995; 2,119 | 0.93 | 1 | 1.1 |
| The same, at a guessed cost | 393; 711; 2,182 | 605; 1,150; 2,936 | 1.05 | 1 | 1.1 |
| Move in 2 s | 345; 456; 1,061 | 442; 925; 2,295 | 0.94 | 1 | 1.4 |
| Move in no time | 323; 374; 622 | 323; 543; 1,318 | 0.94 | 1 | 1.3 |
| Repeat late slots | 407; 492; 1,377 | 509; 1,044; 2,861 | 1.00 | 1.10 | 0 |
| Repeat every slot | 385; 652; 1,888 | 503; 1,057; 2,874 | 1.38 | 2.00 | 0 |
| Repeat, and move in 20 s | 400; 469; 1,419 | 450; 849; 2,616 | 1.00 | 1.08 | 0.9 |
| **Repeat, and move in 4 s** | 358; 442; 1,000 | 408; **465**; 1,398 | 1.00 | 1.03 | 2.2 |

The guessed cost is a quarter of a slot's work at each of the two stores, and twice the work for another group's channel. Single runs differ: with long stalls, repeat's p99.9 was 812 to 1,206, that of a move in 4 s 923 to 1,062, and that of both 452 to 597.

### Other loads and drills

These are p99.9; worst. The starved store is one of four, and loses 85% of its time for 36 s. When all are slow, each loses 40% in long stalls.

| Drill | Busy | Today | Less work | Move in 4 s | Repeat | Both |
|---|---|---|---|---|---|---|
| Short stalls | 10% | 403; 585 | 385; 513 | 370; 513 | 389; 500 | 370; 497 |
| Long stalls | 10% | 1,097; 1,982 | 919; 1,803 | 745; 1,347 | 701; 1,646 | 420; 1,056 |
| Short stalls | 40% | 2,024; 8,284 | 753; 2,213 | 738; 3,153 | 1,196; 4,350 | 523; 2,504 |
| Long stalls | 40% | 5,967; 15,872 | 1,545; 3,585 | 1,227; 3,338 | 1,789; 5,872 | 584; 3,112 |
| One starved | 25% | 1,859; 3,059 | 1,014; 1,205 | 1,007; 1,205 | 897; 1,491 | 407; 426 |
| One starved | 40% | 12,036; 18,001 | 2,087; 2,816 | 2,087; 2,816 | 2,609; 3,393 | 662; 689 |
| All slow | 25% | 1,612; 2,190 | 1,396; 1,843 | 1,396; 1,843 | 1,595; 2,888 | 1,595; 2,888 |

Only today's design had late slots, at 40%: 0.01%, 0.1% and 9% of them. On earlier seeds repeat had 0.002% with long stalls at that load. The simulator makes no gaps, so a lone copy that is too late shows as lag.
When all are slow nothing moves, but 74% of the slots are repeated, for 1.7 times the work and bytes of *less work*. With none slow, 0.2% are, and the standbys add a guessed 5% of work.

### On the real cores

A tiebreaker can play both standbys in `test/sim`, if it is put as far from each primary as the farther of them, and is slow twice as often. That shows what the new quorums would give with today's timing. It is no test of the vote.

| Eight seeds: p99; p99.9; worst | Short stalls | Long stalls |
|---|---|---|
| The site is away | 597; 1,138; 2,020 | 968; 1,329; 2,098 |
| Standbys | 496; 730; 1,671 | 750; 1,207; 1,581 |

So another quorum is not enough. The rules for when to hedge would have to be new as well.

## Wrong guesses

- **That repeating would hide the stalls.** With long ones, its p99 is as good as that of a move in 2 to 4 s. But a standby is slow as often as any store, and the 5% of channels with two slow stores are far more than a p99.9 allows. Moves cure that. They replace slow primaries and standbys alike.
- **That a hedge can do no harm.** Our first form hedged whenever a slot was late. It gave slow stores more to do, and in an early form of the drill at 40%, its p99.9 was 2,843 ms where not hedging had 1,415. Hedging nothing while the primary or a standby is behind gave 1,624, so at that load it still loses.
- **That a move's speed matters most.** From 6 s to 2 s, the p99.9 falls by under a tenth. The first second or two of each spell fill that tail, and no move is so quick.
- **That the extra ballots are the harm.** Without them the tail was no shorter. It shortens when the slow store's part of a slot is one visit: take the bytes and vote.

## What stands in the way

With short stalls, the target needs stores that do less when slow and are at most about a quarter busy. At a tenth, even today's design meets it. So cutting a store's cost is the surest gain, and a move that costs the slow store much is a loss.

With long stalls, only repeating and moving together had a p99.9 under 500 ms. **No design kept the worst slot under 1 s,** not even a move in no time. A stall may last 500 ms, and a slot can meet two.

Build it when real runs show a tail of long stalls that is left after moves take about 4 s.

## What shipping would take

`outcome.Site` means both a place and a seat, and 212 files use it or its sets. Those two must first be told apart. Then:

| Where | Change |
|---|---|
| `protocol/paxos`, `test/model` | A table of quorums, as in the experiment |
| `protocol/voterset` | Five members and their weights. A successor is decided and sealed by the set's own quorums, and not by any two. |
| `protocol/anchor`, blackouts, init segments | Each has its own "two of three". They could stay with the three usual voters only if no slot waits for them, and a blackout's first segment must be vouched for by a quorum. |
| `protocol/witness`, `recover` | A standby needs witnesses, and `recover` must ask it. |
| `store/policy`, `routes`, `gaprule`, `slots` | They name "the other two" and "the third" throughout. The hedge and the rule against hedging when behind are new. |
| `protocol/holdings`, repairs, archives | Holders are sets of sites. They must name stores, or a copy at B2 is sought at B1, and B1 frees or misses it. |
| `packager/freshness.go` | Quorums in place of pairs, and links to the standbys |
| `control/mend`, the plan | Seat and move standbys. Each channel needs one change of voter set as a site is lost, and one as it returns. The first comes in the worst seconds, and until it is decided nothing is hidden. That was not simulated. |
| Formats | Voter sets, holders, answers and checkpoints change, behind the version gate. No standby may be seated while an older store or packager runs, since it would take two of three for a quorum. |
| `test/sim`, the judge, the audit | Their checks of votes and of copies count by site. |
