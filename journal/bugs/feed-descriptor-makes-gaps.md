# A new descriptor, or a signalled jump of the counters, made gaps in a whole feed

A model-run test of feeds added a descriptor to a stream's entry in the programme's map, and spliced a feed under a `discontinuity_indicator`. Each cost a slot or two at every site.

**Cause.** Any change of an entry's bytes made it another stream, and so did a move of the map to another packet identifier. The indicator was not read.

**Fix.** A stream stays the same while its type and codec do. A sound whose language changes leaves a track only if the track now takes another. A counter may jump under
the indicator, at the start of a unit, if the unit before has ended: by its stated length, or by the stuffing in its last packet. Without that, a splicer could cut a picture short unseen.

**Cost.** A signalled jump after a picture that states no length and exactly fills its last packet was [a bug of its own](splice-after-a-full-packet.md).

**Tests.** `TestAStreamOutlastsChangesOfTheTablesThatItsDecoderDoes`, `TestARelabelledSoundLeavesItsTrackOnlyForAnother` and `TestACounterMayJumpBetweenWholeUnitsIfTheSenderSaysSo`.
