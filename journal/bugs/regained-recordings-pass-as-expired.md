# What an unmounted archive had below its mark of expiry answered 410

**Found by** a model-run test of [an earlier fix](new-archive-misses-what-had-expired.md), which caused it. A region was told to keep for ever, and copied back a match that it
had expired; or a hole after the match was abandoned. Once no other region had the match and that archive was unmounted, the match answered 410, and nothing was reported.

**Cause.** The other regions noted the archive's mark as the slot below which it had deleted everything. The mark says only that what is absent there is no loss.

**Fix.** The note stops at the oldest media that the archive has. While a region is to keep more than it has, the note is renewed every span, so it follows what comes back.
Of several regions' notes the lowest counts, since a region that was away has an old one.

**Wrong guess.** Stopping at the oldest index. An ended channel's last index outlasts its media.

**Cost.** Two listings and two reads a span for each channel and such a region, until the packager restarts. What an archive regains within a span of being lost, or while
every other region is down, still passes as expired. If a lost archive had a hold, what it had expired after that under a shorter retention is reported as missing.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestWhatALostArchiveHadRegainedOrKeptIsMissingAndNotExpired`.
