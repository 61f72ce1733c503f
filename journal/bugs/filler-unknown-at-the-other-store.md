# A run that turns to a store which only passes its slots on can have filler published, or programme dropped (open)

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

**Not fixed.** No fix has been tried. The store that takes the slots could hand over its `styp` boxes too, or the other could pass chunks on unjudged.

**Test.** `TestARunsFillerIsKnownAtTheStoreThatItTurnsBackTo` is marked.
