# Copies below two sites' low watermarks were not read, and could be freed unarchived

**Found by** reading the fix of [one-stores-floor-taken-for-all](one-stores-floor-taken-for-all.md). It has been shown in a test of the packager alone.

**How it shows.** Two stores free slots on the word of an archive that is lost, because neither hears of the loss. The third keeps its copies. If the other archive is lost too, those segments answer 503,
new archives report past them, and the third store frees them. `57fe28e` frees them at all three.

By reading, one store's floor is enough in two cases. A peer that asks it about older slots takes its floor, and keeps its copies below that. And a packager takes it if neither other site answers for 3 s after its start, or for a minute later on.

**Cause.** A packager has one floor, the second highest site's. Below it, it reads no store, and its report passes over holes.

**Fix.** A report lists the ranges that its archive has verified, and a store frees nothing outside them. It tells the packagers which spans it keeps below its low watermark,
and they serve and record those. See [freeing by reports](../freeing-by-reports.md).

**Tests.** `TestWhatOneStoreAloneKeepsIsRead` and `TestCopiesThatNoReportCoversOutlastThoseAroundThem`.
