# Slow syncs make gaps if only one site is fed (open)

**Found by** the simulator, during [the fix for delays](delay-makes-gaps.md). Every store's syncs take 1 to 9 s longer. Of 400 seeds, 38 played that with one fed site, and 33 of those had gaps.

**Cause.** A store whose write hangs falls silent. Its peers have nothing to write, so they count as a healthy pair, and [give up on it](slow-disks-give-up-third-site.md) as on a dead site.

**Not fixed.** The store would have to say what it is saving while its write hangs. That was not tried.

**Test.** `TestDelayAloneMakesNoGap` marks those seeds. It fails if gaps go on for over five segments after the delay, or if the same seed has one with two fed sites.
