# With one disk lost and another site away, publishing waits for `recover`, which may decide a slot again (a limit)

**Found by** the model that designed the stores' recovery.

**How it shows.** A's disk is lost while B cannot be reached. Nothing is published until B returns or the operator runs `recover`. With `--without B`, a slot that B knew may get another outcome.

**Why waiting cannot be avoided.** In one run, A and B published a slot that C has not heard of, and B is only cut off. In another they did not, and B is dead. C and the empty A see the same in both.
Deciding the slot is right in the second, and gives one URL two bodies in the first. No time tells a cut from a death, so only the operator can say that B is gone.

**Why the second outcome cannot be avoided.** Take two runs in which A and B chose different copies, and every node that heard of it has lost it or been given up. `recover` sees the same in both, so its choice is wrong in one.
Never choosing would keep the recording from being archived, and fill the stores. That is what `recover` does until the operator names those nodes in `--without`.

**What the product says.** `status` shows which stores do not vote. `recover` names each node that it has not heard, states the risk, and changes nothing without `--yes`. A store that returns with another outcome halts the channel.

**A second reading,** by a model that did not write the argument, found that it holds.

**Tests.** `TestARecoveryDecidesNothingAgainThatAStoreOutOfReachKnows` and `TestAStoreThatWasGivenUpHaltsIfItReturnsWithAnotherOutcome`
