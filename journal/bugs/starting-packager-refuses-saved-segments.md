# A packager that had just started refused segments that two sites held

**Found by** model-run tests that started a packager empty while a site was silently cut off. About one old segment in 300 got 503, often after 6 s.
An audit's one 503 in 57,302 reads, among crashes, fits the same cause, but its logs were not kept.

**Cause.** Such a packager lists its live window before it has heard the older outcomes. A read with no outcome went to the archives, which did not have the slot yet, and waited for any region that was silent.
It went back to the stores only if the outcome had come during that very read, and not if it came just before or after.

**Fix.** The read also waits for an outcome that the packager is still asking for, and takes whichever source is first.

**Measured.** On real processes, with a store paused, the old build refused 1 of 1,440 such reads, and the new none of 2,880.

**Cost.** A slot that nobody has decided can take 5 s to be refused.

**Tests.** `TestARewindWaitsForAnOutcomeThatIsPending` and `TestAPendingOutcomeHoldsUpNothingThatIsArchived`
