# After channel `a` was removed, a new channel `A` was accepted

**Found by** a model's reading of the checks on a change. It was not shown on a file system that ignores letter case, where the two would share a folder in every archive.

**Cause.** Names within one file were compared without regard to case, and those of removed channels with it.

**Fix.** A channel cannot be added if its name differs only in case from one that has started, whether that has been removed or is removed by the same change.

**Cost.** None known.

**Test.** `TestARemovedChannelComesBackOnlyAsItsStoresKnowIt`.
