# A scene cut on an encoder's first boundary could cost its first slot

**Found by** the model that fixed [scene cuts before late keyframes](scene-cut-unseats-late-keyframes.md), and shown in a unit test.

**How it shows.** An outside encoder presents its pictures two frames late, and sends each frame as a fragment. A scene cut falls exactly on the end of its first slot.
That site loses the slot. Its next slot is cut two frames early, and those two frames are lost. Later slots are right.

**Cause.** Until the encoder's lateness is proven, only the rest of a fragment shows that a keyframe on a boundary is a scene cut. A fragment of one frame has no rest.

**Fix.** The store holds the request's bytes from that keyframe on, until the frame has come at which the late keyframe is due.

**Cost.** At most eight frames wait, once in a request, and only until a complete copy has proven the lateness.

**Tests.** `TestACutAtTheFirstBoundaryCostsNoSlotOfSingleFrames`, `TestAnEncoderOfSingleFramesThatOnlyStartedLateLosesNoWholeSlot`
