# A store broke off a large copy that was near the end of its ring

**Found by** a model's drill on separate machines. A store with twice its usual load broke off a copy of 2.1 MB, 150 ms after its slot's end. The cause is inferred from the missing length, and shown in tests.

**How it showed.** The reader got a short answer, never a wrong one, and had to ask again.

**Cause.** Large copies are sent from the ring itself, and a streamed copy's first piece is a slot old by then. The store began to send a copy however near that piece was to being overwritten.
It also verified the whole copy again before the last byte, and so gave up for pieces that had been sent long before they were overwritten.

**Fix.** A copy that reaches into the ring's oldest quarter is copied out first. Of any other, only a piece that the head passed before it was sent counts against it. That also saves a pass over each byte.

**Second fix.** An answer that took longer than a quarter of the ring's time was still broken off, and the judge had been taught to ask again. Now each 256 KiB is copied out of the ring before it is written, so all that was sent is known to be right.
If the head passes the rest, that comes from the disk. The judge no longer asks again. It costs one more copy of each byte of a large answer, within the processor's cache.

**Tests.** `TestACopyThatLeavesTheRingDuringAnAnswerArrivesWhole`, `TestAViewDeclinesACopyThatIsAboutToLeaveTheRing` and `TestAViewGoesOnThoughWhatItHasSentIsOverwritten`
