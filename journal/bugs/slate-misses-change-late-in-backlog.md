# After a pause, slates can miss a change of format late in the backlog (open)

**Found by** a model-written test of three stores. `01d3ce3` does the same in that test. It was not run on real processes.

**How it shows.** A channel has a slate and no declared format. While two sites are down, the third site's encoder changes from H.264 to HEVC, late in the pause, and then loses its input.
When live comes back, the slates are H.264 until the backlog has crossed as far as the change. They follow HEVC media, and players cannot cross that.

**Cause.** The store that proposes a gap goes by [the last undecided copy that it knows](slate-format-lost-at-a-move.md). In a long backlog, the returning stores have heard only of the oldest copies.

**Not fixed.** The lone site could tell its peers the format of its newest copy. That cannot go into the presentation record, which says only what is settled, so it needs a field of its own.
A declared change is not affected.

**Test.** `TestAGapAfterAPauseNamesAFormatThatChangedLateInTheBacklog` is marked.
