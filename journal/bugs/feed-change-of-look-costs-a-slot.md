# A feed's change of aspect ratio, range, gamut or transfer function costs a slot of pictures (open)

It is the cost of [following such a change](feed-shape-and-colour-frozen.md). The change reaches all three sites at once, so the slot is a gap in the video tracks. Its sound is kept.

**Cause.** A segment states one shape and one colour, and a slot in which the change falls has two. In MPEG-2, ffmpeg 5.1's decoder also drops the last picture before a new size or shape,
so that slot is lost even if the change falls on a boundary. So is the slot of a new chroma format there, or of a change of height to or from one that 4 does not divide.

**Tried.** Bars round the new pictures save the slot of a new shape on ffmpeg 5.1. The newest gives every frame the stream's first pixel shape, so its filters cannot tell.

**Left to try.** Converting the rest of the slot to the old colour, with `zscale` where ffmpeg has it. For shape, telling the filters from which picture on to add bars.

**Test.** `TestAChangeOfLookIsFollowed` is marked for each case that loses its slot.
