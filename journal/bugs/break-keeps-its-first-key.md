# In DASH, a whole break stays under its first key

**Found by** a model that read the limits against the promises.

**Cause.** On a split output every segment of a break was encrypted with the key of its first slot, so that the break was one Period. A key therefore opened up to four hours past its rotation.

**Fix.** A new key is a new format: it starts another Period within the break, and no name serves a slot's media under another slot's key. This holds for slots from version 6, in HLS too.
An earlier fix of HLS had changed what `9b6c3242` published, which is restored for its slots.

**Cost.** A break in which keys rotate is two Periods, each with the break's `Event`. An inserter that takes each for a whole break fills it twice, as at a change of format.

**Tests.** `TestABreaksPeriodEndsAtARotation` and `TestARotationAfterASpliceStaysAsTheLastReleasePublishedIt`.
