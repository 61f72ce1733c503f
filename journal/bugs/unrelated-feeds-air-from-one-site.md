# Beside a tiebreaker, feeds with unrelated timestamps air from one site only (open)

**Found by** a model, in [a run with a tiebreaker](../tiebreaker.md), where losing the site on air cost four segments.

**Cause.** An input has one anchor for all sites. The site whose timestamps do not fit it makes nothing, and gets an anchor only after the wait of a site that is fed alone. By then the stores have given its first slots up.

**Not tried.** An anchor for each site.

**Test.** `TestBesideATiebreakerAFeedWithOtherTimestampsTakesOverWithNoGap` is marked. The second site's first segment comes over four segments after its end.
