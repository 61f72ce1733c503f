# Around a move, the judge called saved segments unsaved

**Found by** a model tester, in a drill with a starved store while a site was away.

**Cause.** The judge asked all of a site's stores for a copy, and kept the first 200. A channel's new store answers with its own encoder's copy until it hears the decision, and sooner than the starved one that has the listed bytes.

**Fix.** The judge goes on until a store gives the content that a region has served, or all have answered. It still counts each site once, and only for the listed bytes.

**Test.** `TestASiteHasTheListedCopyIfAnyOfItsStoresHas`
