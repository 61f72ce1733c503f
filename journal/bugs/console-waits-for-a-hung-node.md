# The console's actions waited for nodes that it already showed as down

**Found by** a model-run test that paused nodes. With the first region's packager paused, every highlight took 5 s. With a control member paused, a slate took 6 s to be confirmed,
and the page took about 5 s more to offer "Slate off".

**Cause.** Calls tried the nodes in a fixed order. The selected channel's schedule came with the report, which waits for a silent node.

**Fix.** Nodes that the last report has as down are tried last. The schedule comes from the newest plan.

A call in the few seconds before the console noticed still waited 6 s, on its open connection. Now a call that takes half a second is joined by an `OPTIONS *`,
and if that gets no answer in a second, the next member is asked under the same idempotency key. A shorter timeout would have cut off calls that rightly wait for the stores.

**Cost.** One more request for each slow call.

**Test.** `TestAHungMemberIsPassedOverAndABusyOneIsNot`, `TestAChangeGoesFirstToAMemberThatAnswers`, `TestAHighlightIsAskedFirstOfAPackagerThatAnswers` and `TestTheSelectedChannelsScheduleDoesNotWaitForTheNextReport`.
