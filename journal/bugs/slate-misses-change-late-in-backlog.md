# After a pause, slates can miss a change of format late in the backlog

**Found by** a model-written test of three stores. `01d3ce3` does the same in that test. It was not run on real processes.

**How it shows.** A channel has a slate and no declared format. While two sites are down, the third site's encoder changes from H.264 to HEVC, late in the pause, and then loses its input.
When live comes back, the slates are H.264 until the backlog has crossed as far as the change. They follow HEVC media, and players cannot cross that.

**Cause.** The store that proposes a gap goes by [the last undecided copy that it knows](slate-format-lost-at-a-move.md). In a long backlog, the returning stores have heard only of the oldest copies.

**Fix.** A store that says it has no copy of a slot also names its newest undecided copy before that slot, with its init segment. A gap waits for that word from every site in reach,
so its proposer knows the last format. It is a field of its own, since the presentation record says only what is settled.

**Test.** `TestAGapAfterAPauseNamesAFormatThatChangedLateInTheBacklog`
