# A scene cut from an encoder with late keyframes cost a slot, and the next was cut in the wrong place

A model-run test with 48 randomised encoders saw it in two.

**Cause.** A late encoder's scene cut can be presented exactly at a slot's start. While its lateness was unproven, or when that fragment came out of
order, the store took it for a keyframe that is on time.

**Fix.** Such a keyframe is a scene cut if its fragment has another, or ends, just where the late one is due. If the late one fails to come, the next is believed.

**Cost.** An encoder that only looks late, in three ways at once, has a slot refused. One that sends each frame as a fragment gives no
such evidence, which is [a bug of its own](first-scene-cut-costs-a-slot.md).

**Test.** `TestACutAtTheBoundaryDoesNotUnseatALateKeyframe`, `TestAnEncoderThatOnlyLookedLateIsFoundOut`
