# With rotating keys, the `init.mp4` of a track that began under `1de96a6f` expires on air (open)

**Found by** a model, in reading what [an earlier fix](protected-first-init-expires.md) left, and shown in a test. It was not run on real processes.

**How it shows.** It answers 410 once the track's first slot has expired. No manifest names that file, and those that they name still play.

**Cause.** That release noted the track's first key only in the records of its first key period, which expire with it.

**Not tried.** Another key would change the bytes of a published URL. A store could copy the note from the archive into its next record, but only while the first slot is still kept, and stores do not read archives.

The manual says so where it lists the file.

**Test.** `TestATrackWithNoNoteOfItsFirstKeyLosesOnlyAnInitSegmentThatNoManifestNames`.

**Reopened** by a model's review of the limits. No fix was tried. `TestAnOldRotatingTrackKeepsItsFirstInitSegmentWhileOnAir` is marked.
