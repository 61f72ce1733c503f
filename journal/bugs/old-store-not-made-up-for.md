# A store that died just after handing on its seat was not made up for, and `status` called it retired

**Found by** a model-run test on real processes. One more lost disk then lost listed segments.

**Cause.** A store watched only the peers of the present slot. `status` excused a store from its `until` on.

**Fix.** Each seat with slots that are not archived has its own set of missed peers. A store's `/status` names the partners that it misses for such slots, and
`status` shows those as down.

**Wrong guesses.** The run passed before the fix, when the one remaining copy happened to be at the site that kept its disk.

**Cost.** Not measured.

**Test.** `TestAStoreThatDiesJustAfterHandingOnIsMadeUpFor` and `TestAStoreIsRetiredOnlyOnceItsSlotsAreArchived`.
