# After encoders change a track to a rare form of AAC, its slate keeps the first format

**Found by** a model-run test of viewers, which changed a track from stereo to 5.1 and then lost a slot. The slate decoded under its own init segment,
which the manifests name, but not under the track's new one. That held for every change of codec or layout.

**Cause.** `slate/init.mp4` names no format, and a URL has one body. To name one, every region must know the last media before a
gap, also when the window has only gaps or the slots before it are undecided.

**Fixed in part.** The store that proposes a gap names the format of the last media that it knows, in eight marks that were free. They are decided and archived with the gap, and later
gaps hand them on. Such a slate is listed under `slate/init-{digest}.mp4`. These formats give exactly the slate that the media's own init segment does:
H.264, HEVC, AC-3, E-AC-3, and AAC-LC and HE-AAC with a numbered channel configuration. Gaps that were decided earlier keep their URLs and bytes.

AAC with frames of 960 samples has numbers that the others left free. So has AAC-LC that lists its own layout in a `program_config_element`, by how many single, paired and low-frequency elements it has.
Its slate has the same elements, which decode under the track's init segment wherever the loudspeakers stand. ffmpeg 5.1 decoded 19 of its 20 such layouts so, and under the slate's own init segment.

**What that left.** AAC that lists over three single or paired elements, as ffmpeg's twentieth does with 16 channels, or tags them out of turn, or is HE-AAC that lists its layout. Its gaps name no format,
so their slate is like the track's first media. A new track for the new format avoids it.

No numbering can cover them all: an element has 16 tags, which makes far more layouts than 255. A table of up to four single and six paired elements was built, and ffmpeg dropped channels from 26 of its 68 slates.
A gap would have to name an init segment by its digest, which stores, packagers and archives would then keep for it; a gap's value has no room for that on the wire or in the votes log.
Refusing such AAC was not built. It would turn sound into gaps, also on a track that began so and whose slate is right.

**Wrong guesses.** Taking the format from the window would rewrite a listed entry when the last media left it. Carrying the last format in a packager's
bookmark, as a Period's start is, fails after a pause: the window is decided before the slots behind it. These were reasoned, and not built.

**Cost.** Packagers must be upgraded before stores if an outside encoder's channel has a slate: an older one lists and serves these gaps in the first format.
A slate behind the live window takes one more read of its slot's row.

**Closed.** A gap now [names its format's init segment](../declared-formats.md), and its slate is made from that. Gaps that were decided earlier keep their numbers and bytes.

**Tests.** `TestAGapNamesTheFormatOfTheMediaBeforeIt`, `TestAGapNamesAnyLayoutAndLatenessOfSound`, `TestASlateFollowsAACThatListsManyElements`, `TestASlateIsLikeTheInitSegmentThatItsGapNames`,
`TestASlateFollowsAChangeOfCodec`, `TestEveryFormatKeepsItsBytes`, `TestASlateDecodesInEveryCodec`
