# The slate of a Main 10 track was 8-bit Main

**Found by** a model-run test of faults that other products' users have reported. Some decoders are said to fail at such a change. None was run.

**Cause.** The HEVC slate had one profile.

**Fix.** A slate is a function of the init segment that its slot names, and a published one must keep its bytes. So the depth itself cannot decide. Stores add an empty box, `sl10`, to the canonical init segment of 10-bit HEVC, and only one with that box has a Main 10 slate.
A new version of outcomes would also have done, but it would need a second version gate in every cluster.

**Cost.** Such a track's init segment changes once, at the upgrade, so a store does not take up a half-received segment across that restart. The box waits for the version gate, since an older packager ignores it and [serves other bytes](older-packager-serves-other-bytes.md).

**Tests.** `TestTheSlateOfMain10IsMain10`, `TestOnlyAnInitSegmentThatSaysSoHasATenBitSlate`
