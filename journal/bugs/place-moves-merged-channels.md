# `place` moved every channel that merged an anchored one

A model-run test of the operator's tools found it.

**Cause.** It wrote the moves into the anchored mapping.

**Fix.** It merges that mapping into a new entry, and writes there.

**Cost.** None.

**Test.** `TestChannelsThatMergeAMovedOneStayWhereTheyAre`
