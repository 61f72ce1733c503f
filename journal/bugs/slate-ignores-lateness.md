# A slate of sound, or before the first media, ignores how late its track is presented

**Found by** a model-run test of viewers, whose encoders presented B-frames two frames late. A slate began 80 ms before the programme ended, and left a hole of 80 ms after it.
hls.js decoded 392 of 400 pictures and never ended the recording. Shaka jumped 0.6 s.

**Cause.** `slate.Track.Segment` wrote no composition offsets, and manifests took a track's delay only from its media's init segment, which a gap does not have.

**Fixed for pictures.** They are late by at most eight whole frames, and used 2 of the 255 formats that a gap can [name](slate-keeps-first-format.md). The format now has 16 added for each frame by which the pictures
before the gap were late. Its slate has that offset on every picture. Its date, `S@t` and `FCS@t` include it, and it also answers under that `$Time$`. Its init segment is the same,
and gaps that were decided earlier keep their entries and bytes.

These are recordings of 8 slots from real processes, with pictures two frames late:

| Slate | `57fe28e` | Now |
|---|---|---|
| One slot in the middle, or two of pictures alone | hls.js decodes 392 and does not end. Shaka jumps about 0.6 s, in HLS and DASH. | hls.js decodes 400. All four players end, with no jump. |
| The last two slots | hls.js decodes 394 and does not end | hls.js decodes 400 and ends |
| One slot, after which the programme is on time | hls.js decodes 394 and does not end. Shaka jumps 0.56 s in DASH. | hls.js decodes 398 and ends. None jumps. Shaka in HLS does not end, as before. |
| The first slot | Shaka at times jumps 0.5 to 0.7 s | The same |

In a rolling upgrade from `57fe28e`, packagers first, both regions kept every listed entry and its bytes. All four players then crossed late slates live with no jump.

**What that left.** An encoder may also present sound late, by any number of ticks up to a quarter of a slot. Sound has few formats left, and the marks have no free bit, so that needs a new field in a gap's value,
on the wire, in the votes log and in archives. It was not built. Before a track's first media its lateness is not known, since ingest learns it from the pictures, and a listed slate cannot change.

**Wrong guesses.** Taking the delay from the slot before, in the packager, would change slates that are already listed, and that slot may be undecided or gone.
Taking it from the track's first init segment would change them too. These were reasoned, and not built.

**Cost.** Packagers must be upgraded before stores if an outside encoder's channel has a slate: an older one does not know these formats, and serves such a slate on time, in the track's first format.
A late slate has 4 more bytes for each picture.

**Closed.** The init segment that a gap [now names](../declared-formats.md) states the delay in ticks, for sound too. Before the first media it is the declared `delay`. With none declared, that slate is on time.

**Tests.** `TestAGapNamesTheLatenessOfThePicturesBeforeIt`, `TestAGapNamesAnyLayoutAndLatenessOfSound`, `TestSlatesFollowADeclarationFromItsFirstSlot`, `TestASlateIsAsLateAsThePicturesBeforeIt`,
`TestASlateIsAsLateAsTheSoundBeforeIt`, `TestASlateIsLikeTheInitSegmentThatItsGapNames`, `TestOnlyAFormatMakesASlateLate`
