# Moving channels off a store that makes slots late

## The problem

While a site is away, each slot needs one store at each of the other two. At full size, a store that lost most of its time kept its channels for 26 s, and was then emptied whole.
[The rule for slow machines](slow-machines.md) also emptied about 25 of 120 stores whose slots were on time, and one of the takers then collapsed.

Three drills show it on eight cores. In *one starved store*, a store with 139 of 300 channels is held to 0.08 cores, about a third of its need. `scenarios/slow-spells.yaml` has one of ten stores in a spell at any moment,
and `scenarios/all-stores-slow.yaml` slows every store. All figures here are single runs on a machine that other work kept 70 to 90% busy, with up to 12% of its time stolen.

## Each step, in the drill of one starved store

Times are seconds from the start of the starving. The first row is from three earlier runs of 0.5.0. The others have one seed, and each builds on the one above.

| Design | Reported | Committed | New voters decided | Bad slots | Worst lag, s |
|---|---|---|---|---|---|
| 0.5.0 | 7.1 to 9.0 | 8.9 to 15.7 | First slots at 14 to 39 | 261 to 3,357 | 12 to 36 |
| The store reports its own backlog at once. No notice, and no inquiry | 4.1 | 5.2 | After the starving, at 39.5 | 3,320 | 42 |
| It hears proposals ahead of its other messages, and its ballot is not outbid | 4.1 | 5.9 | 10.8 | 2,365 | 32 |
| Its peers report the late slots, and its successor begins at the seal | 2.4 | 2.7 | 4.2 to 7.0 | 144 | 11.6 |
| The sound store seals and promises unasked, so the slow one has one write to make. Two runs | 1.6; 2.6 | 2.0; 3.0 | 3.1 to 5.8; 4.0 to 4.6 | 116; 236 | 13.5; 12.0 |

The last two rows' builds also have that day's cheaper links and logs, so their gain is not all the move's. The unasked promise cut the time from a commit to its decision from 1.5 to 2.8 s to 1.0 to 1.6 s, and bad slots by less than runs differ.
It is the only change to what a store may promise. The model search has it, and a second reader, a model, found no fault with its safety. That reader showed that ordinary seeds almost never reach it, and played about 900 seeds of a build that invites for every move.

**A quick commit alone made matters worse.** The store sealed, and then could not finish the ballot. Each link needed a turn at the lock for each envelope, so the proposals were many seconds down the socket.
Each side also took the other for not live, since its echo was old, and stopped sending them. And the sound store outbid the ballot each second, which voided what was on its way.

**A starved store is a poor witness.** Its figure stood at 600 to 800 ms while none of its slots was decided, and its report took a second to leave. Two rules on that figure's trend were tried: that it keeps rising, and that a second long wait follows the first.
Both took 4 s in the drill. The second also took a healthy store's burst at the end of a slot for a backlog, and passed channels to and fro in the simulator.
The sound peer knows at once, and knows what matters: how many slots are late. It uses the figure, or the age of the peer's echo, only to tell whose fault that is.

## Moving less

A move costs the taker and its peer a copy of all that is not archived, which is 20 to 30 slots' work. The simulator's drill of spells shows what that does. These are 60 s of one seed, with 60 channels that each stand for 20.

| Rule | Moves | Median; p99.9; worst, ms | Cores | MB between sites |
|---|---|---|---|---|
| No mending | 0 | 282; 1,010; 1,262 | 2.30 | 19.3 |
| Late slots, stalls or a busy lock. A share of all channels, by the first peer's count | 115 | 396; 3,036; 3,334 | 3.49 | 44.2 |
| A busy lock only if work waits 200 ms. Four channels for each late one | 11 | 286; 1,108; 1,188 | 2.50 | 23.6 |

The last two rows differ in both ways, and by other changes of the same hour. In the second, the copying made takers' locks busy, which moved their channels on, and so forth.
So no rule now acts on a guess alone. Stalls and a busy lock count only in seconds in which the node says that work has waited 200 ms. Nothing is shed for 45 s after a site's return, when every store has extra work.
The 200 ms are what takes a slot past half a second. They have not been checked against separate machines.

**Moving does not improve the tail of spells that a store can ride out.** It only bounds those that it cannot.

| Real drill | Moves | Bad slots | p99.9; worst, ms |
|---|---|---|---|
| `slow-spells`, seed 2, before | 118 | 101 | 8,269; 10,269 |
| The same with the move, in a build that also invited the ballot | 82 | 19 | 5,973; 7,833 |
| `all-stores-slow`, in such a build | 0 | 0 | 503; 514 |

## Wrong guesses

- A store with a crawling disk named its sound peer. It had been silent, so the peer had nothing to echo. A store's own silence no longer counts, and it names nobody while its disk is slow.
- The first drill of spells had 500 channels, which filled the eight cores. Every store was then slow.

## What stands in the way

**The backlog does not move.** The old store keeps the slots that ended before the seal, about 3.5 s of them. With a third of the time that it needs, it took 12 s over those. Every bad slot of the drill is among them, or waits behind them.
Of the 3.5 s, 1.3 to 2.4 pass before slots are provably late, 0.3 in the commit, and up to 2 until the slot under way ends.

- The slot under way could go to the new store, but that must first wait out the old one's leases, for 2 s. That is worse whenever the old store is less than 2 s behind. To shorten it, the old store would have to state its leases with its vote.
- Ended slots could move only if the successor took over the old store's part in them, where that has said nothing. The sound peer has offered those slots, and a successor begins above all that either sealer has offered. That is a new protocol, and was not modelled.
- The new store still copies the past at the pace of repairs. To put that off would leave one copy for up to a minute if the old store then died.
- A channel whose source is late by minutes moves only when the source reaches the move's date.
