# The first break in an hour is missed if the active input loses all its cues in a drop-out (open)

**Found by** the model that [kept a backup's own break off the primary](backups-own-break-airs.md).

**Cause.** Take two runs with no earlier break. In both, the backup sends a cue while the primary drops out at every site, and the primary is back when it is due, with no later packet in its stream of cues.
In one run the primary's twin was lost. In the other the break is the backup's own. Every node sees the same in both, so one run must come out wrong.

**What the product does.** It lists no break. Viewers then see what the feed itself has there, whereas a wrong break would cover the programme. A source that repeats its cues loses none.

**Not built.** A later packet's continuity counter could show that the primary had lost a section. Stores would have to save that with the signal, which changes a stored format.
A second reading, by another model, found that the two runs are alike only with no such packet. So this is no limit for a source that sends heartbeats.

**Test.** `TestBreaksThatBothInputsCarryAreThoseOfANaiveModelThroughDropOuts` is marked for a missed break, until one cue has come through both inputs. `TestABackupsOwnFirstBreakDoesNotAirOverThePrimary` plays the other run.
