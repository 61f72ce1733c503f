# An encoder that crashed while it sent its backlog lost the rest of it

**Found by** a model-run test of the spool. After an outage, encoders started and were killed 0.7 s later. Up to ten spooled slots became gaps.

**Cause.** A store [waited for a spool](stores-start-before-the-spool.md) only until the encoder first spoke. Once that had hung up, it was taken to have nothing, though its last report listed slots that were on its disk.

**Fix.** A store keeps each encoder's last pending slots. Those that live does not need wait for `wait_for_site`, unless another site has them or the encoder reports again without them.

**Cost.** If the encoder stays down, archives wait that long for those slots.

**Test.** `TestAnEncoderThatCrashesWithABacklogIsWaitedForAsAnAbsentSite`. On real processes, the run that found it now loses only [an ended match's last window](late-encoders-lose-the-live-window.md) and the slot in which the encoders stopped.
