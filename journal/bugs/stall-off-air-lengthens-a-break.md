# A stall of the input that had left the air lengthened an ad break

**Found by** a model-run test of [an earlier fix](stall-ends-a-break-early.md), which caused it. The primary stalled for 6 s in a break of 16 s, and the backup took over. The break was listed for 22 s.

**Cause.** Stores moved the end to the primary's last picture of the break, without asking whether that would air.

**Fix.** A break runs past its planned end only while the input that stalled is on air.

**Cost.** None.

**Test.** `TestAStallOfTheInputThatHasLeftTheAirLengthensNoBreak` fails without the fix. On real processes, the break now lasts 16 s.
