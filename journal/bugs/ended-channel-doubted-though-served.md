# An ended channel's playlists answered 503 though every segment was served

**Found by** a model-run test of [an earlier fix](unknown-deletion-listed.md), which brought it, in two runs of two each way.

**How it showed.** The playlists of a channel's last two windows answered 503, and `clip` failed:

- if it ended while the region that keeps it longer was down, once the other had expired it. The stores still had all of it.
- if it was held past its retention, in buckets that took 800 or 900 ms a read.

**Cause.** A span was doubted on the archives' word alone, though the stores keep what too few regions have recorded. And showing a span took four reads in a row, which had 3 s.

**Fix.** A packager that is left in doubt reads a segment from the stores. They let go in order, so one copy vouches for all later slots, and halving finds the first. [That was wrong](new-archive-lists-deleted.md) for a store that had been away.
Two of the four reads now go at once, so an archive that takes under a second for each shows a span in time.

**Not chosen.** Remembering that a span was kept would list it for as long as a region that has since deleted it stays silent.

**Cost.** While the doubt lasts and the channel is asked for, a packager reads a slot's smallest segment from the stores once a second, or a few if they have only some. A request may wait 1 s more.
A span that a late hold has partly brought back takes more reads, and is still doubted in so slow a bucket.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestOnlyAnExpiredSpanIsDoubtedWhileNoArchiveAnswers`, `TestAHeldSpanIsNotDoubtedInSlowArchives`.
