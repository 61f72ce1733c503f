# At a failover, the backup's cues were ignored in the segment that it filled

**Found by** a model-run test of feeds on real processes. A break was lost, or did not end.

**Cause.** A switch starts with a segment, and the backup fills the slots before it. Cues went by the switch.

**Fix.** A store that learns of a switch notes where the other input died. Cues count from that slot.

**Cost.** Three more fields in the voter's record, so that the note outlasts a restart.

**Tests.** `TestTheBackupsCuesCountInTheSegmentThatItFillsAtAFailover` and `TestAStoreThatRestartsRemembersFromWhenTheBackupFilled`.
