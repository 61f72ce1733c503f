# Two stores that were cut off just as their booking went to others could air it beside them

**Found by** a model, which read what [the fix for rebookings](rebooking-goes-back-to-a-dead-store.md) left over. Six stores' cores then showed it.

**How it showed.** A booking got a new `start` or ladder, or was deleted and made again, and its stores changed with that. Two of its earlier stores and a packager were cut off before they heard of it.
That packager's viewers got the earlier booking's outcomes, and all others the new one's, under the same URLs.

**Cause.** The API demanded that two of the earlier stores answer, which is not that they have saved the change.

**Fix.** Any pair that can decide the new booking now includes, or follows, two stores that have given the earlier one up.

| Case | Rule |
|---|---|
| A changed booking | Its first voters are the voters that it had. They hand it to drained, dead or retired stores' successors by the ordinary change of voter set. |
| It has had other stores in the plan | Two voter sets may be in force, with a pair in each. So two stores must first say that they have the newest plan, sit on the planned set, and have no part in a successor. Otherwise the call gets 409. |
| It is to move after its start | A store that has taken part in that move loses its seat on the changed booking, as one that has voted does. |
| A deleted booking | It goes to other stores once, at two sites, every store that may have been a voter has saved the deletion and has no outcome. The call waits 1.5 s for that. |

**Not chosen.** A mark in the record that keeps new stores from voting until the log has that word. It needs a stored format, and a second entry before every such booking can air.
Carrying the chain of voter sets across fingerprints was also rejected, since its slots mean nothing on another timeline.

**Cost.** If two voters are cut off just as a change is made, the changed booking does not air until one returns. Stores of `c35a30af` do not name their voter set, so during an upgrade a booking that has been handed over must be deleted to be changed.

**It rests on** an operator's word: a store that is released, or taken out of the plan, counts as dead.

**Tests.** `TestAChangedBookingThatBeginsWithItsVotersHasOneOutcome` and `TestAStoreThatHasHandedABookingOnHasNoFirstSeatOnItsReplacement` run the stores' cores.
`TestAChangedMatchBeginsWithItsVotersAndIsHandedOnByThem`, `TestAMatchGoesToOtherStoresOnlyOnceItsOwnHaveGivenItUp` and `TestAMatchThatIsBeingHandedOverIsNeitherChangedNorBookedAgainWithOneStoreOfEachSetAway` test the API,
and `TestAMatchThatIsRebookedOffDrainedStoresAirsWithoutThem` real processes.

**Second reading,** by another model. Through `lockstep apply` on real processes, with two of a booking's stores paused, other stores were refused it until those resumed, and it then aired. Ordinary changes took 0.05 to 0.15 s, and 1.1 s just as a site died. The rewritten tests are as strict.
It found one more form: a deleted booking's stores were asked only about its last fingerprint, so it could leave two that had aired an earlier one. All now count; see `TestAMatchStaysWithStoresThatHaveAiredAnyOfItsEarlierBookings`.
