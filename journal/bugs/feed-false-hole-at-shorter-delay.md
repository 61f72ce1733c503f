# A whole feed lost a slot where its reorder delay shrank

A model-run test of feeds joined a feed with a B-pyramid to one with plain B-frames or none, and one of 25 Hz to one of 50 Hz. Every track had a gap at every site.

**Cause.** Holes were found by decode times alone. Where pictures wait less long to be shown, those skip once, with nothing missing.

**Considered.** It is not enough that the keyframe is shown one frame after the furthest picture so far. That also holds when the last B-frames before it are lost.

**Fix.** The pictures that are decoded and not yet shown are remembered. A long step to a keyframe is no hole if they fill all the time from the last decode time until it is shown.

**Cost.** None known. The step is still taken for a hole if the new part starts with an open group, whose first pictures cannot be decoded. Waiting pictures that share units were [a bug of their own](shared-units-make-a-false-hole.md).

**Test.** `TestAShorterReorderDelayIsNoHoleAndHidesNone`.
