# A cue that the active input loses at every site is lost

**Found by** the model that [kept a backup's own break off the primary](backups-own-break-airs.md).

**Cause.** Take two runs with no earlier break. In both, the backup sends a cue while the primary drops out at every site, and the primary is back when it is due, with no later packet in its stream of cues.
In one run the primary's twin was lost. In the other the break is the backup's own. Every node sees the same in both, so one run must come out wrong.

**What the product does.** It lists no break. Viewers then see what the feed itself has there, whereas a wrong break would cover the programme. A source that repeats its cues loses none.

That holds for every cue, and not only an hour's first: [only the active input's count](../one-input-at-a-time.md). Agreement on earlier breaks does not show that the backup has none of its own.

**Test.** `TestBreaksThatBothInputsCarryAreThoseOfANaiveModelThroughDropOuts` demands that the last of the primary's words which arrived is what counts. `TestABackupsOwnFirstBreakDoesNotAirOverThePrimary` plays the other run.
