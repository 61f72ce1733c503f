# ffmpeg could not open encrypted pictures of over 42 slices

**Found by** a model-run test of content protection.

**Cause.** They need a `saiz` box of version 1, which ffmpeg misreads.

**Fix.** `senc` then comes first. A flag in the record keeps published bytes as they were.

**Cost.** Packagers of the two releases [would differ in such segments](older-packager-serves-other-bytes.md), so the fix waits for the version gate.

**Test.** `TestEntriesComeBeforeSizesThatFFmpegCannotRead`.
