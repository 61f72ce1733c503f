# `check --reread` blamed a packager that was still dead at the end

**Cause.** The reading at the end asked the packagers that the watch had followed, and the judge excuses no failure there. A dead packager's share of the segments
was therefore called unfetchable, and was not read from any other.

**Fix.** A packager that answered no probe when the watch ended is replaced by another of its region, or else by the other regions. Its outage is still reported.
If all packagers are dead they are all blamed. A drill that runs its own nodes does not probe, and so still asks them all.

A real run then showed two more of the kind, which are fixed too. A dead store's outage ended with the watch, so its copies counted as lost in the reading after it.
And a packager that was dead throughout was blamed for a slot that was due before the watch, and so before its outage was seen.

**Tests.** `TestTheLivingPackagersAreAskedForEverythingAtTheEnd`, `TestAnOutageThatOutlastsTheWatchCoversTheReading`
