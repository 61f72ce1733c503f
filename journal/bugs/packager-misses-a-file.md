# A packager that missed a file deleted what the new one kept, and denied a live channel

A model-run fault test of the first release found it.

**Cause.** No node knew which file the others had.

**Fix.** It fetches the file in force, and until two sites confirm its own it deletes nothing and denies no name. See
[changes-of-plan.md](../changes-of-plan.md).

**Cost.** Not measured.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestASiteThatMissedALaterEndFetchesIt`, `TestWithoutTheLogNothingIsDeleted`, `TestAPackagerThatMayHaveMissedAFileDeniesNoName`
