# A feed's change of aspect ratio, gamut or transfer function cost a slot of pictures

It is the cost of [following such a change](feed-shape-and-colour-frozen.md). The change reaches all three sites at once, so the slot is a gap in the video tracks. Its sound is kept.

**Cause.** A segment states one shape and one colour, and a slot in which the change falls has two. In MPEG-2, ffmpeg 5.1's decoder also drops the last picture before a new size or shape,
so that slot is lost even if the change falls on a boundary. So is the slot of a new chroma format there, or of a change of height to or from one that 4 does not divide.

**Fixed in part.** A change of range is converted until the slot ends, and costs nothing, unless H.264 leaves the full range and states a colour.
Nor does [a look that is left unstated](feed-unstated-look-costs-slots.md) before or after, unless HDR starts: finishing that slot [put SDR on air](feed-unstated-keyframe-puts-sdr-on-air.md).

**Tried,** with ffmpeg 5.1 and 9.0:

| Change | Attempt | Result |
|---|---|---|
| H.264 from full range | The same conversion | Both versions went on reading the pictures as full range: 20c040 came out as 28b444 or near it. |
| Gamut or transfer function | `zscale`, with the old colour as its output | The 9.0 build has none. On 5.1, 21c041 came out as 507a3c from HLG and 78b759 from BT.2020, and it ends at pictures that state no colour. |
| The same | `colorspace` | Both versions end at HLG and at pictures that state no colour, and gave no picture after a change to BT.2020. |
| Shape | Bars, by each frame's pixel shape | It works on 5.1. The newest gives every frame the stream's first shape. |

**Fix.** The encoder [converts to the declared format](../converting-feeds.md). A second ffmpeg takes over at the keyframe of the change, under the same init segment, so the slot has one format. The old one never decodes the new size or shape, so MPEG-2 no longer drops a picture either, as `TestNoPictureOfMPEG2IsLostAtANewSizeAndChromaFormat` shows. In an open group, pictures that are predicted across a new size or chroma format [cannot be decoded](new-size-drops-leading-pictures.md).

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestNoPictureIsLostOrRepeatedAtAChangeOfShape`
