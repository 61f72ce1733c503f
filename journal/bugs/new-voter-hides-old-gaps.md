# A new voter's low watermark made a returning site drop its only copies

**Found by** a model tester, in reading another fix. A unit test shows it. A dozen runs on real processes did not, probably because new voters fetch earlier outcomes.

**How it showed.** One site was fed, and was cut off for longer than `retention`. The first peer that it heard on its return had never had those slots' outcomes. The site then dropped its only copies.

**Cause.** A new voter passes the slots from before its time on the archives' word, and [notes that it never knew their gaps](former-store-drops-late-copies.md). It told peers its low watermark without that note. The returning store took every slot that it did not name for published, freed its copies, and called them saved.

**Fix.** The message that lists old gaps also says how far its sender does not know them. A store that lacks those outcomes too keeps its copies as late ones of which it is unsure.

**Cost.** Such a store offers the archives copies of slots that may have been published, and they drop those. It needs the version gate to be open.

**Test.** `TestAPeerThatNeverKnewTheGapsCostsNoCopyOfThem`.
