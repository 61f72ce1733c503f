# A store that had lost a channel answered 200 to late copies, and dropped them

**Found by** a model tester, on real processes.

**How it showed.** One site was fed, and its encoder was cut off for longer than `retention`. Meanwhile the channel moved to the site's other store. The backlog went to the first, and up to eight segments of it reached no clip.

**Cause.** Regions go on telling a former store of their archives, so its low watermark passed slots whose outcomes it never had. It remembered no gap among them, and so took them all for published.

**Fix.** A track records how far its watermark has passed such slots. An upload below that is a late copy of which the store is unsure, as one of a forgotten gap is, and the archives drop it if the slot was published.

**Cost.** Such a store keeps an old upload of a published slot until an archive has looked at it. The record needs the version gate to be open.

**Test.** `TestAStoreThatNeverHadAnArchivedSlotsOutcomeTakesItsLateCopy`.
