# A slate's URL had two bodies after a change of format, or after one refused init segment

A model-run test of viewers changed all encoders from stereo to 5.1, and started one with a wrong preset. Slates then differed
between regions, did not decode under their own init segment, and put HEVC into an H.264 master playlist.

**Cause.** Slates and gaps were modelled on whichever of a track's known init segments had the lowest digest. That set differs
between packagers, and includes refused ones.

**Fix.** They are modelled on the track's first init segment, which outcomes decide. A packager that starts later reads it from an
archive. Only while none delivers does it use one that the window names, and caches may keep that slate for 1 s.

**Cost.** One read of the archive for each outside encoder's track after a start. A slate follows a change of format
only if its gap names one: see [slate-keeps-first-format](slate-keeps-first-format.md).

**Test.** `TestASlateHasOneBodyWhateverFormatsAPackagerHasMet`, `TestAnInitSegmentThatNoSlotNamesChangesNoManifest`,
`TestAFirstInitSegmentBelowTheLowWatermarkIsTakenFromTheArchives`
