# After another site filled in one part, later segments and clips did not decode

A model-run test fed a channel with parts from two x264 presets that do not repeat their parameter sets. After one segment ended
with the second site's part, 120 of 360 pictures were right.

**Cause.** That part's parameter sets replaced the first site's in the decoder. The next segment had none of its own, and no new
`EXT-X-MAP`.

**Fix.** On a channel of outside encoders, the first part of every segment gets its parameter sets, unless it has them.

**Cost.** Some tens of bytes in each segment, and one more copy in memory of each first part; not measured.

**Test.** `TestAnOutsideEncodersSegmentOfPartsOpensWithItsParameterSets`
