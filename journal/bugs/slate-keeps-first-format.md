# After encoders change a track to an unusual form of AAC, its slate keeps the first format (open)

**Found by** a model-run test of viewers, which changed a track from stereo to 5.1 and then lost a slot. The slate decoded under its own init segment,
which the manifests name, but not under the track's new one. That held for every change of codec or layout.

**Cause.** `slate/init.mp4` names no format, and a URL has one body. To name one, every region must know the last media before a
gap, also when the window has only gaps or the slots before it are undecided.

**Fixed in part.** The store that proposes a gap names the format of the last media that it knows, in eight marks that were free. They are decided and archived with the gap, and later
gaps hand them on. Such a slate is listed under `slate/init-{digest}.mp4`. A format is used only if it gives exactly the slate that the media's own init segment does.
That covers H.264, HEVC, AC-3, E-AC-3, and AAC-LC and HE-AAC with a numbered channel configuration. Gaps that were decided earlier keep their URLs and bytes.

**Open.** AAC that lists its own layout in a `program_config_element`, as ffmpeg's does for quad, or whose frames have 960 samples, has no number. Its gaps name no format,
so their slate is like the track's first media. The layout does not fit in the marks. A gap would have to name an init segment by its digest, which stores, packagers and archives would then keep for it;
a gap's value has no room for that on the wire or in the votes log. This was not built. A new track for the new format avoids it.

**Wrong guesses.** Taking the format from the window would rewrite a listed entry when the last media left it. Carrying the last format in a packager's
bookmark, as a Period's start is, fails after a pause: the window is decided before the slots behind it. These were reasoned, and not built.

**Cost.** Packagers must be upgraded before stores if an outside encoder's channel has a slate: an older one lists and serves these gaps in the first format.
A slate behind the live window takes one more read of its slot's row.

**Tests.** `TestAGapNamesTheFormatOfTheMediaBeforeIt`, `TestASlateFollowsAChangeOfCodec`, `TestAFormatGivesTheSlateOfTheInitSegmentThatItIsFrom`, `TestEveryFormatKeepsItsBytes`,
and `TestAACThatListsItsOwnLayoutHasAFormat`, which is marked.
