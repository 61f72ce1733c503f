# A slot that the backup filled was often a gap in its sound, and sometimes in every track

**Found by** a model-run test of clients and connectors. The primary lost 0.2 s near the end of a slot, at every site. One run had a gap at 10 of 12 losses, and another had none.

**Cause.** The encoder uploads the primary's short copy, and then makes the slot again from the backup. A store said "no copy" at once after a short one, though its encoder still owed the slot. Near a slot's end, all three agreed on a gap before the backup's ffmpegs had caught up.

**Fix.** On a channel with a backup, a short copy rules nothing out while the encoder's report has the slot as pending.
With each ffmpeg started 0.7 s late, real processes lost the sound at 2 of 12 losses before, and at none of 12 after. That is one run of each.

**Cost.** On such a channel, "no copy" can come one report later, which is 200 ms.

**Test.** `TestAShortCopyRulesNothingOutWhileTheBackupIsFillingItsSlot`
