# `archive abandon` gave up slots that the stores still had, and reported success when it did nothing

**Found by** a model-run test of the archive. Given the present time, it cost 12 of 12 segments that two stores held.

**Cause.** Its mark was not bounded by the stores' floor, and other regions followed the mark. It also could not give up a lost object whose index was there.

**Fix.** It asks the stores, and stops at their floor. It fails unless the region lacks an index or object just before that, or if the archive is not on this
machine. The mark no longer hides what is there.

**Wrong guesses.** Refusing a time past the floor was tried first. An operator cannot know where the floor is.

**Cost.** A store must answer.

**Test.** `TestAbandonRefusesWhatTheStoresStillHave`, `TestAbandonStopsAtTheStoresLowWatermark`, `TestAbandonRefusesAHostThatLacksTheArchive`, `TestAnObjectThatNoRegionHasCanBeAbandoned`.
