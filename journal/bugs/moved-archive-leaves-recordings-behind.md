# Moving an archive lost what no other region had

**Found by** a model, in reading what the journal and the manual admitted.

**How it showed.** After a change of `dir`, `s3` or `spread`, recordings that only this region kept stopped playing. The manual told operators to check first.

**Cause.** The new place was filled only from other regions.

**Fix.** A packager remembers the places in which it has found its region's archive. While one is still there, it serves and copies from it as from another region's. It never writes there.

**Cost.** One read a minute for each earlier place.

**Test.** `TestAMovedArchiveGetsWhatOnlyItsOldPlaceHas`
