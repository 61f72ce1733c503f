# A DASH recording had a needless Period, so ffmpeg played only part of it

Model-run tests with outside encoders found it. `01d3ce3` gave the same recordings one Period.

**Cause.** A Period started wherever the presentation record's digest changed. That is needed for keys and blackouts. But the record also notes each format once media
has been decided in it, which is a slot later. So every channel had a second Period from its second segment, and another would start at an upgrade.

**Fix.** Recordings, `start=` MPDs and an output's own window compare the records' keys and blackouts. A real change of format still starts a Period, by its init segment.

The live MPD kept the extra Period for one window, until [packagers read the records](blackout-splits-other-outputs.md).

**Test.** `TestOnlyARecordsKeysAndBlackoutsDivideARecording`
