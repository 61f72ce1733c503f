# A gap withdraws a coming break

**Found by** a model tester, on an output with a delay. The break left the playlist for a segment, and came back.

**Cause.** A slot that was decided after a later one announced nothing. On a delayed output, every slot is the newest in its turn.

**Fix.** From version 6, such a slot repeats what the slot before it announced, unless that has been called off. Announcing all that the store knows by then would not do, since the next slot may lack it.

**Cost.** Those slots carry the announcements too.

**Test.** `TestASlotThatIsDecidedLateAnnouncesWhatItsNeighboursDo`.
