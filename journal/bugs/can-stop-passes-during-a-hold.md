# `--can-stop` allowed a stop while a recovered store still abstained, and every channel went off air

**Found by** a model-run test of that day's fixes, on real processes.

**How it showed.** One store was down, and another lost its disk and recovered. The first came back, and live with it. `status` said that three sites voted, and `--can-stop` allowed stopping the first again. Live was then off for 84 s.

**Cause.** Since [a hold never narrows](unrecorded-lead-narrows-the-hold.md), it covers live slots for `max_source_skew`. The store called itself a voter all the while.

**Fix.** A store's status marks a channel `held` until it knows the outcome of the last held slot, or of a later one. `status`, `--can-stop` and the check of a move for load do not count it meanwhile. Its `/healthz` and its `voting` gauge say the same.

**Not chosen.** To clear the channel's `voting`. Other guards read that as "has taken over", and one refuses by it to take a voter out of the plan.
Nor does the mark last as long as the hold. Older slots can stay held for days, while the store votes on live.

**Cost.** Such a store fails `/healthz` for up to `max_source_skew` from its start, or for as long as [a match that ended meanwhile](match-ending-in-a-hold-stays-off.md) stays off. A second `recover --yes` that hears every node ends that at once.

**Tests.** `TestAStoreSaysThatItDoesNotVoteWhileItsHoldCoversLive`, and cases of `TestEachTroubleIsNamed` and `TestAMoveNeedsThreeVotersAndAnotherSiteThatIsFed`.
