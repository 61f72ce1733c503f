# A takedown did not erase a folder that had been moved and linked, and could say that it had

**Found by** a model-run test of the archive, which moved an ended channel's folder as the manual allows.

**How it showed.** With the folder on another file system, erasing and repairing failed for good with "invalid cross-device link". With its disk away for two minutes, the takedown was noted as erased, and the bytes stayed.

**Cause.** Every file was written under the root and then linked or renamed into place. And [an earlier fix](retention-unlinks-a-folder.md) listed a link that leads nowhere as an empty folder, which took "out of reach" for "not there".

**Fix.** A file is written behind the last link on its path. A read, listing, write or delete that meets a link with no target fails, and names it.

**Cost.** One `lstat` for each folder of a path, on each write and each miss; not measured. A link whose target was deleted on purpose must be removed too.

**Tests.** `TestAFileBehindALinkIsWrittenBehindIt` and `TestWhatIsBehindALinkThatLeadsNowhereIsNotMissing` fail without the fix. Both forms of the tester's script pass on real processes.
