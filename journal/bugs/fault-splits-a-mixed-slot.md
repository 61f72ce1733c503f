# A fault can cost a track of a slot that sites made from different inputs

**Found by** the simulator's seeds with bad inputs, once a judge asked whether any site had the whole slot.

**How it shows.** A track is a gap, though a site in reach had every track of the slot from one input. Two things must meet in that slot.
Sites made it from different inputs or anchors. And a site or link failed, came back or was slow while it was being decided.
Nothing is published out of step, and no saved slot changes.

**Cause.** Each store [picked the slot's provenance](../provenance.md#picking-a-whole-provenance) from what it could see, and each track was still agreed by itself.
Stores that saw different sites, or whose waits ran out, picked differently. Once two tracks had votes for different provenances, a later ballot could have to keep both.

**How often.** In 4 of 2,000 seeds with bad inputs, and in 59 of 1,500 runs that aim faults at mixed slots.

**Fix.** [The lead track's agreement settles the provenance](../provenance.md#agreeing-on-it-in-the-lead-track). A site votes on the lead only for a provenance of which it holds every track,
and on the other tracks only once the lead is decided. It needed no new record.

**Tests.** `TestAFaultDoesNotSplitAMixedSlot` and `TestMixedSlotsStayWholeWhileOneSiteKeepsFailing`. `checkWhole` fails any seed that shows it.
