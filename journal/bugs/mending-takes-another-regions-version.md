# Where archives disagreed, mending overwrote one region's recording with another's

**Found by** a model's reading of the archive's code.

**Cause.** A lost index was taken from another region unchecked, and the objects then looked damaged. A track's first init segment has no digest in its name,
and was taken the same way.

**Fix.** Packagers rebuild an index from its own objects first, and `repair` refuses if the two differ. A first init segment must match what is left of the copy
or its checksum.

**Cost.** One more GET for each missing index.

**Test.** `TestRepairDoesNotOverwriteObjectsThatDisagreeWithAnotherRegionsIndex`, `TestALostIndexIsNotReplacedByAnotherRegionsThatDisagreesWithItsObjects`,
`TestAFirstInitIsNotReplacedByAnotherRegionsOtherOne`.
