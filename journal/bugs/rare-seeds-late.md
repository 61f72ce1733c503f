# A simulated run now and then passes three segments, for a reason that is not known (open)

**Found by** the simulator, in about one of 20,000 fresh seeds. Each run ends at its first late slot, so how late it would have been is not known.

**Traced.** Of the first four seeds, one was [a question that was not relayed](question-not-relayed-to-deaf-store.md). Three had stores with little to spare, [after a pause](busy-stores-come-back-late.md) or [with a site down](busy-stores-late-after-site-loss.md).

**Left.** No fix has been tried for these.

| Seed | What is known |
|---|---|
| 3200001502 | After a crash loop, a store whose encoder makes no statements and has no input did not say "no copy". It now passes, which may only be other dice. |
| 2003400206279 | After an outage of all stores, one site is paused, and a gap in the subtitles comes 5 s after the return. |
| 3400046316 | A channel is added during an outage of days, while a site's store changes. Its old slots are still open 80 s after the last fault, waiting for a site that has no voter for them. |
| 3400026994, 3400031102, 3400052992, 3500009276, 3500035935, 3500051142, 1003400102868, 1003400108955 | Not traced |

**Test.** `TestTheSeedsThatASweepFoundLateAreOnTime` is marked for those seeds.
