# Recording stopped after `repair` as root, or under a folder that cannot be listed

**Found by** model-run tests of the archive and its host.

**Cause.** Root's files had mode 640, so the packager could not read them. And each write synced the folder above the archive, which needs the right to open it.

**Fix.** The tools give what they write to the packagers' user, or fail. Packagers rewrite a file that they may not open. A closed folder above the archive is
left unsynced, since somebody else made the archive's.

**Cost.** None known; not measured.

**Test.** `TestWhatRootWritesBelongsToTheArchivesOwner`, `TestTheFolderAboveTheArchiveNeedNotBeListable`.
