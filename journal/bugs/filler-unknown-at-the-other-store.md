# A run that turns to a store which only passes its slots on can have filler published, or programme dropped

**Found by** a model-run test on real processes, with one site fed and parts of half a second.

**How it shows.** During a move, a named run sends a segment's first chunk, with its `styp`, to the store that takes the slot. It sends the rest to the site's other store, as when it turns back or a balancer alternates.
Every request gets 200.

| The segment is | The other store last heard | What happened to its three later parts |
|---|---|---|
| Filler | Programme | They were published, with the flaw of a missing `styp` |
| Programme | Filler | They were dropped as filler, and the segment was a gap |
| Programme | Programme | They were published with that flaw, and the first waited half a segment |

A single turn does it too, if it is to the new store and long before the move. With a turn 51 s ahead, that store asked for the init segment, and then three parts of filler were published with no flaw.

An encoder that sends one request at a time falls behind by that wait. One that chose a store at random for each request lost 3 of 13 segments, with no filler at all.

**Cause.** A handover goes only to the store that the plan gives the slot, or one of the next eight segments. That store tells the other nothing, though the other judges filler before it passes a slot on.
This is no part of [the limit of a lost `styp`](filler-without-its-styp.md), since the site has had the `styp`.

**Fix.** Each store tells every other that the plan gives any of the channel's slots at its site, however near or far the move is. It does so at each `styp`, so a stream that breaks off has told too, and at the end of each request.
A chunk that is ahead of that word waits for it as for any `styp`, which takes an encoder that gives every segment one.

Passing chunks on unjudged was not chosen. It makes every chunk's answer wait for the other store, which may be down, and a store that is out of touch keeps a copy that it must judge itself.

On real processes, the run that chose a store at random then lost none of its 13 segments.

**Cost.** While both stores are in the cluster file, each upload of a named run makes a small request to the other. Only the newest waits for a store that is down, and is tried eight times a segment.

[A third store was told nothing, and a store kept the init segment that it was sent](run-unknown-at-another-store.md), which is fixed too.

**Tests.** `TestARunsFillerIsKnownAtTheStoreThatItTurnsBackTo`, `TestARunMayChooseEitherStoreForEachSlot`, `TestTheFillerOfAStreamThatBreaksOffIsKnownAtTheOtherStore`, `TestBothStoresOfADistantMoveTellEachOther` and `TestOneSenderTakesARunsNewestHandover`.
