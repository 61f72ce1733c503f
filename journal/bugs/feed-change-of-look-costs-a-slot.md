# A feed's change of aspect ratio, gamut or transfer function costs a slot of pictures (open)

It is the cost of [following such a change](feed-shape-and-colour-frozen.md). The change reaches all three sites at once, so the slot is a gap in the video tracks. Its sound is kept.

**Cause.** A segment states one shape and one colour, and a slot in which the change falls has two. In MPEG-2, ffmpeg 5.1's decoder also drops the last picture before a new size or shape,
so that slot is lost even if the change falls on a boundary. So is the slot of a new chroma format there, or of a change of height to or from one that 4 does not divide.

**A colour that is stated only now and then** costs slots too, since [it is remembered](feed-unstated-look-kept-for-hours.md). Release 794e05a had wrong colours there, and no gaps. ffmpeg 5.1 forgets HEVC's colour at a keyframe
that states none, so a run that was not told the colour gives up that slot. That happens after an encoder's start, and again whenever statements are over 10 s apart. On real processes, a statement every 3 s cost 1 slot of 18,
and one every 13 s cost 2. A run that was told its colour, in any codec, converts no other matrix or range, so such a change costs its slot.
Telling every HEVC run until the feed has a habit should save the first kind. It was not tried, as it would add a handover to every start of an ordinary HEVC feed.

**Fixed in part.** A change of range is converted until the slot ends, and costs nothing, unless H.264 leaves the full range.

**Tried,** with ffmpeg 5.1 and 9.0:

| Change | Attempt | Result |
|---|---|---|
| H.264 from full range | The same conversion | Both versions went on reading the pictures as full range: 20c040 came out as 28b444 or near it. |
| Gamut or transfer function | `zscale`, with the old colour as its output | The 9.0 build has none. On 5.1, 21c041 came out as 507a3c from HLG and 78b759 from BT.2020, and it ends at pictures that state no colour. |
| The same | `colorspace` | Both versions end at HLG and at pictures that state no colour, and gave no picture after a change to BT.2020. |
| Shape | Bars, by each frame's pixel shape | It works on 5.1. The newest gives every frame the stream's first shape. |

**Left to try.** A second ffmpeg that converts the rest of the slot to the old look, joined to the first's part at a keyframe. For shape, bars from a given time on worked in a trial on both versions.
What is missing is a way to give a running ffmpeg that time and the new shape before the picture comes, perhaps in the low bits of the timestamps.

**Seen once.** In a model-run test, an HLG feed in H.264 that left its colour out of every tenth keyframe lost a slot each time, and none on `794e05a`. By the code, eight statements in a row [end the habit](feed-sparse-for-ever.md), so each omission is a change.

**Test.** `TestAChangeOfLookIsFollowed` is marked for each case that loses its slot, and `TestHEVCThatSeldomStatesItsColourKeepsItsSlots` for the first keyframe that states no colour.
