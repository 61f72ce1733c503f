# A cue that is sent during a short drop-out of the primary is lost, though the backup airs then (open)

**Found by** a model-run test of feeds. Both inputs carried the same cues, and the primary dropped out for 0.4 s at every site. The backup filled that segment, with no switch.
A break that started then was not marked, and one with no duration that ended then stayed open.

**Cause.** Cues count by the active input, and in filled slots only [just before a switch](cue-in-a-filled-segment.md).

**Not fixed.** An encoder cannot pass the backup's cue off as the primary's, since the loss may be its site's alone. Stores would have to propose a slot's breaks by the input of the copy that they pick, and remember that for later slots. That was not tried.

**Test.** `TestTheBackupsCuesCountInASegmentThatItFillsWithNoSwitch` is marked. It fails if the segment is not filled, or the primary's next cue is lost too.
