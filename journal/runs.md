# An upload belongs to a run

## Problem

A store had to guess whose chunk it had been sent. An encoder and its replacement may have the same host, `User-Agent` and init segment, and nothing in CMAF names an encoder.
Four bugs stayed open for that: [a replacement's whole slot was lost](bugs/replacements-last-chunk-distrusted.md), [two encoders' frames were mixed](bugs/chunks-of-either-encoder.md),
[a slot split between two stores was lost](bugs/slot-split-between-two-stores.md), and [filler was published](bugs/filler-without-its-styp.md). Each had a twin that needed the opposite answer,
and [every rule that was tried](bugs/waiting-chunks-mixed-or-lost.md) only swapped the two.

## Decision

An encoder names its run in each request. A run owns its init segment, timing, filler and unfinished slots.

| Question | Choice | Not chosen |
|---|---|---|
| Where a run's init segment is kept | In the votes log, which already syncs in batches and knows when its disk may be old | A file for each run, which is a sync for every track at each start of an encoder |
| How two runs join | The other run's chunks are parked, and are added only if they complete the copy at once | Adding them as they come. A standby that then dies would have taken the slot from an encoder that was only slow |
| How a site's stores join a run | The store that got a partial upload sends it to the slot's planned store, from a file, and does not wait. The run's state goes to every store that the site has for the channel | Fetching when a request starts within a slot. That was built earlier, and missed halves that came out of order, subtitles and filler |
| An encoder that uses one name for all its runs | The rules for unnamed uploads apply within each name. They act only once a frame has come in two versions | Trusting the name, which mixes frames when a fixed URL has `?run=main` |
| A copy that was joined on trust, or lacks a `styp` | It carries a flaw, and ranks last | Refusing it, which loses the twin's slot when no other site has one |

The guesses for unnamed uploads (`rivals.go`, `counts.go`, `sender.go`) could not be deleted. Encoders that name no run are released behaviour, and at a site that alone is fed those rules are all that keeps mixed frames out.

## Ranking

A premature copy already ranked last. That became one mechanism, `policy/rank.go`, with two sources. `outcome.Flaws` is a set of bits, which a site sends with its offer.

- A flawed copy that nobody has offered ranks nothing. Otherwise a flawed receiver would leave its route, while the other two sites, which know nothing of its flaw, waited for it.
- The wait for a better copy is twice `repair_after`, as for a route's sender. A premature copy's wait, until the deadline, would have made every flawed slot of a lone fed site late.
- With two flawed copies the third site's wins. The cheaper rule, by which a receiver with an equal flaw takes the sender's copy, would publish a flawed copy beside a good one.
  The price is a ballot for each slot when all three sites are flawed and differ. Naming the runs ends that.

Two mistakes showed only in the simulator, where messages take time and the third site keeps a reserve.

| Mistake | How it showed | Fix |
|---|---|---|
| A flawed site's ballots were passed over, as a premature site's are | Two flawed sites outbid the good one, which ignored them and so never led again. The slot waited until the ranking ended, a segment later | A flawed site may lead, but no leader proposes a flawed copy that ranks last |
| The third site's reserve stayed in memory | With the other two flawed, its good copy was offered too late, in calm runs | It writes the reserve as soon as it hears of a flaw |

Ranking costs ballots, and overloaded stores have no time for those. In 800 seeds of the scene "stores come back with little to spare", with flawed copies, 4 were late. With no flaws, 1 of 800 other seeds was. That is part of [an open bug](bugs/busy-stores-come-back-late.md).

## A hole found on the way

A request could be answered 200 while its frames were only in memory: another request had finished their slot, and that copy was not yet saved. Such a request now leaves its partial upload too.

## Tests

`internal/ingest/run_test.go` has the rules. Its property test sends three runs' chunks in any order to two stores, through restarts. `internal/store/flaws_test.go` has every order of flawed and good copies.
The simulator's encoders name their runs, but for one in four, and its seeds from `FlawSeeds` on have flawed copies. They send each slot in one request, so the simulator does not test joins.
