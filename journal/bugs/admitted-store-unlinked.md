# A store that was admitted for no slot lost its links

**Found by** a second reader of the change that links stores only by a group or a channel. No release had it.

**How it showed.** With one site away, a channel was assigned to a store of another group, which was admitted ahead of its first slot. A mend then gave the site to a third store, from a sooner slot. The voter set never changed again, so the channel stood still until the absent site came back.

**Cause.** Links followed the plan's tenures, and the admitted store no longer had one. It was still on the last voter set, and only two members can decide the next.

**Fix.** Links follow every store that [may have been admitted](../../internal/plan/config/share.go): those with a tenure, those that an assignment names, and those that the channel's groups would give it without assignments or an end.

**Test.** `TestAStoreThatWasAdmittedForNoSlotHelpsToReplaceItself`.
