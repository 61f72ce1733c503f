# The console's actions waited for nodes that it already showed as down

**Found by** a model-run test that paused nodes. With the first region's packager paused, every highlight took 5 s. With a control member paused, a slate took 6 s to be confirmed,
and the page took about 5 s more to offer "Slate off".

**Cause.** Calls tried the nodes in a fixed order. The selected channel's schedule came with the report, which waits for a silent node.

**Fix.** Nodes that the last report has as down are tried last. The schedule comes from the newest plan.

**Left.** A call in the few seconds before the console notices a hung node still waits for it, for up to 6.5 s.

**Test.** `TestAChangeGoesFirstToAMemberThatAnswers`, `TestAHighlightIsAskedFirstOfAPackagerThatAnswers` and `TestTheSelectedChannelsScheduleDoesNotWaitForTheNextReport`.
