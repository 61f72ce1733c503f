# A segment that was called saved went with one disk

**Found by** a model, reading the manual against the second promise.

**How it showed.** With one site fed, a store's disk was lost after it had answered 200 and before a peer had fetched the segment. The slot was a gap, in clips too. While the site was cut off, all of the outage was at stake.

**Cause.** The answer meant one disk. The manual called that saved, and Lockstep's encoder dropped its copy.

**Fix.** The answer says which it is, and the encoder [keeps its copy until two sites have the slot](../keeping-until-two-sites.md). That entry has the cost.

**Tests.** The simulator's `TestWhatWasCalledSavedOutlastsTheDiskThatTookIt`, `TestAnAnswerSaysSavedOnlyOnceASecondSiteHasTheSegment`, and `internal/encoder/uploader/kept_test.go`.
