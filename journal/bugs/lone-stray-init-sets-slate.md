# A stray init segment sets the format of opening slates, unless two sites have sent another

**Found by** a model-run test of viewers. It shows on real processes, whichever site is sent the stray one.

**How it shows.** One site is sent a 5.1 init segment before a channel starts, and no other site any. Stereo comes three slots in. The opening slates are 5.1, and ffmpeg reads 281 of the HLS recording's 750 frames.
`794e05a` gave all, since it [changed the slates' bytes](early-gap-has-two-bodies.md) when the media came.

**Cause.** The first slate is published before any other init segment has come, and ffmpeg keeps a playlist's first. Until then, all that the stores have seen is what they see of
[a lone encoder that rightly announces 5.1](early-slate-ignores-other-sites.md). No rule gives both the right slate, if a published slate keeps its bytes.

**What failed.** Naming an announced format only if two sites agree on it. The stray one then cost nothing, but ffmpeg read 282 of 750 frames wherever one site alone had announced the true format, in 3 of 3 channels. It was taken out.

**Not built.** Ignoring an init segment after some time, since encoders are told to send theirs ahead of the start. Turning later slates to a corrected format, since ffmpeg would still go by the first.

**Fixed in part.** [Two sites outvote the third](stray-init-outvotes-two-sites.md).

**Closed.** One site's word no longer counts. Opening slates follow the [declared format](../declared-formats.md), or else two sites' agreement. A lone encoder's format must be declared.

**Tests.** `TestALoneStrayInitSegmentDoesNotSetTheFormatOfOpeningSlates`, `TestAGapBeforeATracksFirstMediaFollowsALoneEncoderWhoseFormatIsDeclared`, `TestSlatesFollowADeclarationFromItsFirstSlot`
