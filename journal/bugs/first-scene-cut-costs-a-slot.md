# A scene cut on an encoder's first boundary can cost its first slot (open)

**Found by** the model that fixed [scene cuts before late keyframes](scene-cut-unseats-late-keyframes.md), and shown in a unit test.

**How it shows.** An outside encoder presents its pictures two frames late, and sends each frame as a fragment. A scene cut falls exactly on the end of its first slot.
That site loses the slot. Its next slot is cut two frames early, and those two frames are lost. Later slots are right.

**Cause.** Until the encoder's lateness is proven, only the rest of a fragment shows that a keyframe on a boundary is a scene cut. A fragment of one frame has no rest.

**Not tried.** The store could put off placing that keyframe until the frames after it have come.

**Test.** `TestACutAtTheFirstBoundaryCostsNoSlotOfSingleFrames` is marked, for those frames only.
