# A good backlog was doubted if its store was lost before judging it

**Found by** a model. A system test had been made to wait for the verdict, and so passed.

**How it showed.** An outside encoder sent old segments, and its store was lost within two segments of the last. The second site held them for `wait_for_site`, and archived them as doubted, so clips left them out.

**Cause.** Only the first store knew when the uploads had come, which is what tells a backlog from a slow clock.

**Fix.** Each offer and record of such a copy says how far behind it came. Once the first store is lost, the second judges the copies around it by the same rule.
A single copy stays doubted: the first upload of a slow clock looks just the same. A first store that was only cut off still has the last word.

**Cost.** About 15 bytes in each such record, written once the version gate is open.

**Tests.** `TestASecondSiteJudgesABacklogWhoseStoreIsLostBeforeItsVerdict`. A narrower case [stays open](lone-second-copy-stays-doubted.md).
