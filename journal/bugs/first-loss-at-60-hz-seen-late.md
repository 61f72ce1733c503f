# At 60 Hz, a loss just after the rate was first stated could pass as whole

**Found by** a model, in reading what [an earlier fix](feed-false-hole-after-new-rate.md) left, and shown in a test. It was not run on real processes.

**How it shows.** The two pictures after the keyframe that first states the rate are lost, and the packets' counter does not show it. The next picture is taken as whole. If it is its slot's last, that slot passes with the damage.

**Cause.** A first step of 50 ms is also how film begins in a 60 Hz feed. Only the step after it tells them apart.

**Fix.** A picture after such a step does not count as read, and no slot ends on it, until the next has come. Calling the step a loss was the earlier bug.

**Test.** `TestASlotWaitsForThePictureThatTellsALossFromFilm` fails without the fix.
