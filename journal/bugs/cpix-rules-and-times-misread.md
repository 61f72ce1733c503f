# A CPIX file's rules and times were misread

**Found by** a model-run test of CPIX files.

**Cause.** Only a class's largest picture was checked, by size alone. Keys changed at the channel's rotations, and a period with no end never ended.

**Fix.** Every track is checked, also one that is added later. A set says until when it holds.

**Cost.** A file that splits a class is refused.

**Test.** `TestAFilesRulesAndTimesAreFollowed`, `TestKeysChangeAtTheirSourcesOwnTimes`.
