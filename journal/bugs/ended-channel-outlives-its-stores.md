# Once its stores were replaced, an ended channel answered 503, or was decided again as gaps

Model-run tests of the core, of viewers and of the operator's tools found the 503s, with new stores that said that they had lost their disks. A later
one gave an ended channel another `group`, and saw every slot become a gap.

**Cause.** An ended channel has no next bench, and its last windows stay only with the stores that decided them. Once those had left the file, it fell
to stores that knew nothing of it.

**Fix.** Every store that has the channel in its share learns its end, last outcomes and init segments (`store/legacy.go`). A file may give an ended
channel only to such stores, so it changes its group by a move, which `place --vacate` now writes.

**Wrong guesses.** Listing it from the archives. That fails once they expire, and gives a long channel's MPD another Period.

**Cost.** Each store of a group keeps two windows of outcomes for each ended channel; not measured. A store that first runs after the old ones have
left the file has nobody to learn from.

**Test.** `TestAnEndedChannelOutlastsTheStoresThatDecidedIt`, `TestAnEndedChannelChangesItsGroupOnlyByAMove`,
`TestVacatingAGroupMovesItsEndedChannelsToo`
