# Just after an upgrade, a packager could copy spans that had expired in its region

**Found by** `TestUntilTheImportPackagersRecordReportAndServeAndDeleteNothing`, which failed in about one process in seven. It depended on when the process had started.

**Cause.** Until the catalog is imported, a packager reckons its retention from the newest slot that it has recorded. Its repairer could take a turn before the recorder's first had ended.
The time was then zero, so everything since the old release's mark was owed, and was copied from a region that keeps more.

**Fix.** There is no duty until the time is known. In 34 runs side by side, the old build failed 5 and the new none.
