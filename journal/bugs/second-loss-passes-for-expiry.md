# A held span that had once expired could be lost with no alarm

**Found by** a model, in comparing the catalog with `01d3ce3`, which reported the loss if a track was left. It was not run on real processes.

**How it showed.** A span expires in every region. A hold or a longer retention then wants it, and it comes back from a backup, or has not been deleted yet. When it was lost again, viewers got 410, and neither `status` nor `verify` said anything.

**Cause.** A region took on only what another owed, so nothing recorded that the span was back.

**Fix.** A packager that finds such spans whole says so, and the catalog's `Regain` makes its region owe them. It looks only after every packager of the region has caught up with the new rules, so a deletion that was under way is not taken for a loss.

This is the one exception to the rule that nothing which has expired is owed again. A node with older terms answers 410 for a second loss until it hears the log, as all did before.

That report [could come a day late](regained-span-reported-late.md), which is fixed too.

**Test.** `TestALateHoldKeepsASpanThatComesBackWholeAndReportsItsSecondLoss`
