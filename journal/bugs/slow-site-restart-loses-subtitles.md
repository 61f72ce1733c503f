# A slow site's subtitles were taken for late just after its store restarted

**Found by** a model-run test on real processes. Only one site had subtitles, and it was 1 s or 1.9 s behind the others. A restart of its store lost one slot of them, in 3 of 3 runs.

**Cause.** A site's subtitles keep step if its own pictures are still owed. A store that has just started has had no statement, so nothing seemed owed. Subtitles that came ahead of the first pictures
were published, but did not count as in step, and the site gave up the next slot's.

**Fix.** Until its feeder has spoken or is taken for gone, a site's pictures may be owed. The same run now loses none, in 6 of 6, with the restart at four different moments.

**Cost.** None is known. A site did not say "no copy" in that time before, either. Of 5,000 fresh seeds with subtitles, the same one fails with the fix and without (2000009104855, late in DASH; not diagnosed).

The [first slot after the restart](first-subtitles-after-restart-lost.md) could still be given up before its subtitles came, which is fixed too.

**Test.** `TestSubtitlesThatComeBeforeAnyProgressReportKeepASlowSiteInStep`

**Since then,** [one declared wait](../subtitles-wait.md) has replaced these rules, and their tests have changed with them.
