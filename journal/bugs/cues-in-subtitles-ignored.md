# An `emsg` box in a text track's upload brought no ad break

A model-run test of cues from outside encoders found it.

**Cause.** Text fragments returned before the boxes were read.

**Fix.** They are read as for pictures and sound.

**Cost.** None.

**Test.** `TestSubtitlesBringCues`
