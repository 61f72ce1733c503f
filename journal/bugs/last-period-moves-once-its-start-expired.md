# An archived channel's last MPD gets another first Period

**Found by** a model tester, with a match that was longer than the archives' retention.

**Cause.** A packager that listed an ended channel from the archives looked for the Period's start in its last 10,000 segments. If any had expired, or the Period was older, it started the Period at the oldest row that it had read.

**Fix.** The recorder writes the last window's bookmark to `last-period.txt`, beside `end.txt`, and packagers read it from any region. With no such note, as for recordings of earlier releases, they read back as far as is kept.

**Cost.** One small object for each ended channel. Listing one with a note reads one window of rows, and no longer up to 10,000 segments. One with no note waits up to 1.5 s for a silent region.

**Tests.** `TestAPeriodThatAPauseStartedOutlastsArchivingAndItsOwnStart`, `TestARegionThatDoesNotKnowTheLastPeriodCopiesItsNote` and `FuzzParseLastPeriodNote`.
