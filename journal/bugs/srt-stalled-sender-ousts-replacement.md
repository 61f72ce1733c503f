# A stalled SRT sender that woke briefly had its replacement disconnected

A model-run test of feeds stopped a sender, started another, and let the first run for half a second before ending it. The site was left with no feed.

**Cause.** [One packet of an older caller](srt-listener-waits-for-dead-sender.md) was enough to turn every newer one away.

**Fix.** A caller that has taken over stays connected until the older one has sent for 5 s [in all](srt-rival-never-turned-away.md). Nothing in SRT says that a sender is about to end, so this is a wait.

**Cost.** A caller with another programme that came within one stall is heard in any further stall of those 5 s.

**Test.** `TestASecondCallerTakesOverOnlyFromOneThatIsSilent`. Its rival within a stall is now turned away after the 5 s, and not at once.
