# After a longer retention or a late hold, `start=` playlists listed segments that were gone

**Found by** a model-run test of the archive.

**How it showed.** A viewer read a range, which then expired everywhere. After the retention was raised, that region answered 200 for the range and 410 for all its segments. Other regions answered 410.

**Cause.** Rows and indexes stay in memory, and only the retention and holds kept viewers from expired ones. When those reached further back, nothing read the archive again.
The stores also keep an ended channel's outcomes for two windows, and the archives were asked about only the last.

**Fix.** A file that changes a channel's retentions or holds drops its rows and manifests from memory, and the packager's indexes. An ended channel's archives are asked about both windows.

**Wrong guesses.** Refusing all below the archives' marks of expiry: held and restored recordings lie there. Waiting to see the oldest slot move back: it is only looked at while somebody asks.

**Cost.** After such a file, rewinds are read from the archive once more. A few more reads a second while an ended, expired channel's manifests are asked for. Not measured.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Tests.** `TestALongerRetentionOrAHoldElsewhereListsNothingFromMemory`, `TestALongerRetentionBringsBackNoIndexFromMemory`, `TestAnEndedChannelsOutcomesAtTheStoresListNothingDeleted`.
