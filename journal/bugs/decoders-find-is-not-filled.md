# The backup filled nothing if only the decoder found the primary's damage

**Found by** a model-run test of feeds on real processes. A packet was lost ahead of a remultiplexer.

**Cause.** Only the pictures' run ended. The sound went on, and the backup fills no slot of which the primary has made a track.

**Fix.** While the backup stands ready, a slot's sound is finished only after its pictures, and ends where they do.

**Cost.** The sound is complete later, though the slot is not.

**Test.** `TestTheBackupFillsASlotWhoseDamageOnlyTheDecoderFinds`.
