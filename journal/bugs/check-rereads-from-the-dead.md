# `check --reread` blamed a packager that was still dead at the end

**Cause.** The reading at the end asked the packagers that the watch had followed, and the judge excuses no failure there. A dead packager's share of the segments
was therefore called unfetchable, and was not read from any other.

**Fix.** A packager that answered no probe when the watch ended is replaced by another of its region, or else by the other regions. Its outage is still reported.
The judge is unchanged, and if all packagers are dead they are all blamed. A drill that runs its own nodes does not probe, and so still asks them all.

**Test.** `TestTheLivingPackagersAreAskedForEverythingAtTheEnd`
