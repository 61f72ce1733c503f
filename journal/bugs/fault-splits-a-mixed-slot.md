# A fault can cost a track of a slot that sites made from different inputs (open)

**Found by** the simulator's seeds with bad inputs, once a judge asked whether any site had the whole slot.

**How it shows.** A track is a gap, though a site in reach had every track of the slot from one input. Two things must meet in that slot.
Sites made it from different inputs or anchors. And a site or link failed, came back or was slow while it was being decided.
Nothing is published out of step, and no saved slot changes.

**Cause.** Each store [picks the slot's provenance](../provenance.md#picking-a-whole-provenance) from what it can see, and each track is still agreed by itself.
Stores that see different sites, or whose waits run out, pick differently. Once two tracks have votes for different provenances, a later ballot may have to keep both.

**Why it is not a limit.** One agreement on the whole slot, in which a site votes only for a set that it holds whole, would never split a slot.
That needs new stored records, and was not built.

**How often.** In 4 of 2,000 seeds with bad inputs, in which about a third of all slots are mixed and faults never stop.

**Test.** `TestAFaultDoesNotSplitAMixedSlot`. A sweep counts these as "mixed slot split by a fault".
