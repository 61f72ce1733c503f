# Moving a break's early end got 200 and changed nothing

**Found by** a model-run rehearsal of a match day.

**Cause.** Any second call was taken for a repeat of the first. An end after the break's own was ignored too.

**Fix.** The call gets 200 only if the break ends as it asks. Otherwise it gets 409 and the true end, since the stores may have published the first.

**Test.** `TestAFiredCueIsABreakOnAStoresBoard`
