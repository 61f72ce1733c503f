# `clip` showed a lost late copy as a plain gap

**Found by** a model that deleted a channel's late copies in every region. `status` and `verify` reported the hole, but `clip` said only "the whole range is a gap", which gives an editor no reason to ask for a backup.

**Cause.** It listed the late copies, and not their index.

**Fix.** It lists both, and names the first that is indexed and missing. That is one more listing for each region and track of a clip with gaps.

**Test.** `TestAClipSaysThatALateCopyIsLost`.
