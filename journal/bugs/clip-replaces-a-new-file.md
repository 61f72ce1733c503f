# A waiting clip replaced a file that had appeared meanwhile, with no `--force`

**Found by** a model-run test of the operator's tools, which saved a second clip under the same name.

**Cause.** `clip` looked for the file only as it began, and ended with a rename.

**Fix.** It names the finished file by a hard link, which replaces nothing. If that fails, it takes the name with an empty file, which only one can make, and renames the clip over that.

**Cost.** The clip that finishes second must be exported again.

**Tests.** `TestAClipReplacesAFileThatAppearsMeanwhileOnlyWithForce` and `TestWithNoLinksOnlyOneOfTwoClipsGetsAName`
