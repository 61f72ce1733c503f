# An object that a bucket could not give back counted as archived

**Found by** a model-run test of the archive. A server kept the framing of chunked uploads, and another refused retention's empty mark for having no length. By
reading, a proxy's 404 passed for a missing object, and a whole object for a range.

**Cause.** The S3 library signs every upload to an `http://` address in chunks, and reads those answers loosely.

**Fix.** Small objects go as plain bodies. The end of each object is read back. A 404 must be S3's own, and a range is cut from a whole object.

**Wrong guesses.** Plain bodies alone would have made it worse: the claim would then work on such a server, and only large objects be spoilt.

**Cost.** One small GET for each PUT to a bucket. Not measured.

**Test.** `TestAWriteThatCannotBeReadBackHasFailed`, `TestSmallAndEmptyObjectsGoAsPlainBodiesWithALength`, `TestOnlyTheBucketsOwn404IsAMissingObject`,
`TestARangeIsCutFromAWholeObject`.
