# An encoder that does not resend dropped the segments that it held back for a busy store

**Found by** the simulator's seed 1016000013683.

**Cause.** [A busy store](../backlogs-and-priorities.md) asks its encoder to put off the copies that no route needs. An encoder with the habit of not resending keeps a segment only while it is live, so none was left when the sender lost a slot.

**Wrong guess.** The encoder's own queue for an overloaded store was changed first, and the seed failed as before.

**Fix.** Such an encoder puts nothing off, like the outside encoders that it stands for.

**Test.** `TestAnEncoderThatKeepsNothingHoldsNothingBack`
