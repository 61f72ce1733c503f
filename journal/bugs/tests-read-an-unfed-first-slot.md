# System tests read a first slot that had begun before any encoder ran

**Found by** `TestARenamedRegionWhoseArchiveHangsServesRecordingsFromAnother`, in a full run of CI. The channel's first segment answered 410.

**Cause.** The rig fixes the channels' start before it formats the stores and starts the nodes. In that run the slot began at 58.0 s, and the source at 59.4 s. The gap was right, as in [the drills](drills-begin-with-a-gap.md).

**Fix.** `rig.Start` reads from the logs when the source and the encoders began. If a channel had started by then, it lays the cluster out once more, before the test has done anything.
It does not look at what was published, so a product that opens with a gap though its nodes ran in time still fails. Tests that start their nodes themselves are not covered.

**Checked** by delaying the first cluster's nodes by 6 s in a throwaway build. That test then failed without the fix, and passed with it.
