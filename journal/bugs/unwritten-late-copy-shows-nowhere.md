# `status` was well while no region could write a late copy

**Found by** a model that made every region's folder for late copies unwritable. Spans were still recorded, and `status` said OK for a minute while the stores kept the copies.

**Cause.** The failure was only logged.

**Fix.** It counts as the channel's failure to record, in `status` and in `lockstep_archive_failing_channels`, until a try succeeds or no store has a late copy for this archive.

**Test.** `TestALateCopyThatCannotBeWrittenShowsInStatus`.
