# A damaged copy aired because the sound one's encoder trailed by a part

**Found by** three of 500 seeds with bad inputs and parts.

**Cause.** A copy that is in doubt waits for the evidence of every site that has input. A site said that it had none once its uploads were a slot behind.
With parts that is half a second, though the wait itself lasts a segment. An outside encoder with a little delay in its pictures crossed that line in every part.

**Fix.** `Delivering` counts in segments. `Fed`, which routes go by, still counts in slots, since a sender that trails costs lag.

**Wrong guesses.** We first blamed the silence between such an encoder's uploads. Then we only widened the comparison, but an upload that late was never recorded as begun.

**Test.** `TestAnEncoderThatTrailsByPartsIsStillAwaited`.
