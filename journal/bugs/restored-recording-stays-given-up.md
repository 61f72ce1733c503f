# A recording that was restored after `abandon` could be lost again with no alarm

**Found by** a model-run test of the archive, on real processes.

**How it showed.** After the second loss, viewers got 410 and `status` said OK.

**Cause.** `Regain` took back an expiry, and never a giving up.

**Fix.** It has a new field for what was given up. A member of `1de96a6f` would pass over that, and its state would differ, so the leader sends it only once every member's report says that it knows it.
A span that was given up for want of a late copy stays so until that is back too.

**Cost.** None that we know of.

**Test.** `TestASpanThatComesBackAfterItWasGivenUpIsOwedAgain`
