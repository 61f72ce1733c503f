# A late hold brought back only some tracks of an ended channel, and playlists listed the rest

**Found by** a model-run test of the operator's tools, in two runs of two. Nothing was lost that retention was not to delete.

**How it showed.** A channel ends, a viewer watches its pictures, and retention deletes it in every region. A hold is then put over its last slots. The audio playlist answered 200, and each of its segments 410.
`archive verify` and `repair` exited 1, and every packager stayed degraded. With no viewer, the same alarm came if an archive was wiped under such a hold.
A model-run test of the archive got it in five runs of five when the hold came while another region was down.

**Cause.** The stores keep an ended channel's last outcomes for good, so a packager tries to record those slots again. It got the watched track from its own memory. Under a hold,
one object counts as proof that its span was kept, so the span got an index and the other tracks were missed. A new archive, or one whose stores or other regions were silent, wrote the index with no object at all.
And a span counted as deleted only if its first track was.

**Fix.** An expired span of which no region has an index, nor this one an object, is [marked as emptied](hold-over-half-deleted-span.md) before anything of it is written. It gets its index only once it is whole.
A new archive marks the spans that the other regions have deleted, and under a hold writes only the last one's index. A marked span counts as deleted if any of its tracks is.

**Not chosen.** Passing over the packager's memory would not help with a track that needs no bytes, such as one of gaps, or that only the stores still have.
Deleting the odd tracks again would not survive a crash, and another region may have the rest.

**Cost.** The odd tracks stay on disk, unlisted, until the hold goes. One more listing a second for each kept span of an expired channel's last windows, while its manifests are asked for.
An archive that is already in this state has no mark: take the hold out, run `archive confirm --retention` and put it back.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestALateHoldListsNoSpanOfWhichOnlySomeTracksComeBack`, `TestALateHoldListsNothingWhileTheStoresAreSilent`, `TestALateHoldListsNothingWhileAnotherRegionIsSilent`,
`TestALateHoldKeepsASpanThatComesBackWholeAndReportsItsSecondLoss`.
