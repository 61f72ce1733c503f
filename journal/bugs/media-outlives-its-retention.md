# Media outlived its retention, in three ways

**Found by** model-run tests of the archive. Objects with no index stayed. An ended channel's last span came back within seconds. A packager with nothing on air
deleted nothing.

**Cause.** Objects were found only through indexes. The patrol saw the last index, which stays, and fetched its objects from the stores. And age counted from
the newest slot of the packager's own channels.

**Fix.** Retention also lists each track. Mending looks at the mark first. An idle packager takes the time from the newest index of another channel in its
region.

**Cost.** A listing for each track and pass, a pass every hour for ended channels, and a listing each span on an idle packager.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestRetentionDeletesObjectsThatHaveNoIndex`, `TestAnEndedChannelsLastSpanStaysDeletedThoughTheStoresHaveIt`,
`TestAPackagerWithNothingOnAirTakesTheTimeFromTheLog`.
