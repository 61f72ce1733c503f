# Retention removed the link to a folder that had been moved, with nine younger objects behind it

**Found by** a model-run test of the host.

**Cause.** Emptied folders were removed with a call that also unlinks. Listings did not follow the link either.

**Fix.** It uses `rmdir`, and listings follow links.

**Cost.** None known; not measured.

**Test.** `TestALinkedFolderIsListedAndOutlivesADelete`.
