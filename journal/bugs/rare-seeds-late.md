# A simulated run now and then passes three segments, for a reason that is not known (open)

**Found by** the simulator, in 5 of 117,000 fresh seeds. Each run ends at its first late slot, so how late it would have been is not known.

**Traced.** Of the first four seeds, one was [a question that was not relayed](question-not-relayed-to-deaf-store.md). Three had stores with little to spare, [after a pause](busy-stores-come-back-late.md) or [with a site down](busy-stores-late-after-site-loss.md).

**Left.** In seed 3200001502 a store comes out of a crash loop, and its encoder, which makes no statements, then loses its input. The store does not say "no copy" of a slot that no site has. No fix has been tried.

**Test.** `TestTheSeedsThatASweepFoundLateAreOnTime` is marked for that seed.
