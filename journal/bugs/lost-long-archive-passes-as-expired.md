# What only an unmounted or lost archive had kept answered 410, and nothing reported it

**Found by** a model-run test of the archive, with one region keeping recordings for ever and the other for a short time.

**Cause.** An empty archive starts where the others' history does, and marks the rest as expired. That is right for a new region. An empty place could not
tell that its region had had an archive before.

**Fix.** Each archive notes the ids and retentions of the other regions' archives. The mark stops at what an earlier one of this region would still keep.
The rest is a hole: it answers 503, and `status` and `verify` report it.

**Cost.** A note for each other region, and two small reads for each, per packager, every five minutes. An archive that is lost before another region has
seen it, or together with all the others, is not known to have existed. If the lost one had started late, the time before it is reported too, until `archive abandon`.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, on which the cases that were left depended.

**Test.** `TestWhatOnlyALostArchiveKeptIsMissingAndNotExpired`.
