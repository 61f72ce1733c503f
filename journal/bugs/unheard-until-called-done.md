# The API answered "done" to a later `until` that no store had heard of

**Found by** a model's reading of the code. Two stores that miss the change, and do not hear the third, end the blackout as first planned. The list went on saying `begun`.

**Cause.** The voters' word that a blackout had begun was taken to hold up to any end that it was given later.

**Fix.** That word holds up to the end that they knew, or to any earlier one that the plan has had since. For a later end they give it again, by [the same rule](../when-a-blackout-has-begun.md), and the call waits for that.
Since it rests on their ledgers, it also shows a lapse, which the list then reports. To ask stores for their plan, as for [a channel's end](unheard-extension-called-done.md), would not have.
A blackout that has yet to begin needs no wait, since it is listed as `pending`.

A report also [names its edition of the plan](blackout-changed-and-changed-back.md).

**Tests.** `TestALaterUntilIsDoneOnlyOnceTwoVotersHaveConfirmedIt`, `TestALaterUntilThatTheVotersHeardTooLateIsListedAsALapse`, `TestAStoreVouchesAgainForALaterEndAndOwnsUpToALapse`.
