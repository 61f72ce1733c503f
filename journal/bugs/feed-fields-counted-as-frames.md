# Field pictures made false holes, and hid real ones

A model-run test of feeds found both in H.264 with each field in a PES packet of its own. A whole feed that switched between field and frame pictures had 8 gaps in 8 slots.
With no timestamp on second fields, a site that lacked every fifth frame published 6 slots of 8 with repeated frames, though two sites had all.

**Cause.** Every unit counted as a frame at least. Timed fields thus made 20 ms the usual step, and an untimed field, or the rest of a long picture, doubled the step that was allowed.
Untimed units also multiplied the frames of the timed one, and were left out of the remembered steps, so a whole feed with one untimed frame had a hole there.

**Fix.** The fields from one timestamp to the next are added up, and every check uses that sum. After an odd number, one missing field is a hole too, unless recent steps were uneven:
pulldown, or a second field that is stamped a tick after the first, gives the same step.
A single MPEG-2 field is no evidence of [thinning](feed-evenly-thinned.md): with fields counted, a whole feed that states its rate of fields passed for thinned.

**Cost.** Repeated fields were not counted. That left [a bug of its own](sparse-timestamps-make-false-holes.md) in a feed that stamps few pictures.
A single field that is lost straight after a frame picture has the step of pulldown, and is left to the decoder.

**Test.** `TestFieldsAndUntimedPicturesNeitherMakeHolesNorHideThem`.
