# Applying an export conflicted if an archived channel's ladder had changed or gone

**Found by** a tester, with `export --archived`.

**Cause.** The export gives the old ladder another name, so that the file is valid. `apply` took that name for an edit of a key which the API had set.

**Fix.** Before it merges, `apply` takes a key that is as the export would write it for the channel's own. The plan still gains the old ladder under its new name, and no channel uses it.

**Test.** `TestAnExportAppliesWithNoBaseThoughAnArchivedChannelsLadderHasChangedOrGone`.
