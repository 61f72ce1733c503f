# Slates and gaps from before a track's first media changed their bytes when it came

**Found by** a model-run test of viewers. A channel started 12 s before its encoders, whose tracks were HEVC, mono or 5.1. The early slates were H.264 and stereo at first, and later in the track's
format under the same URLs. So was `gap/init.mp4`. A packager that had rendered a recording early kept its codecs, and the regions disagreed.

**Cause.** A gap that names no format is [like the track's first media](slate-has-two-bodies.md). While there was none, packagers guessed.

**Fix.** A store that knows of no decided media before a gap marks it `Unfed` and names a format, with or without a slate: that of an init segment which [any site's encoder](early-slate-ignores-other-sites.md) has sent, or else H.264 or stereo AAC.
Such a gap is listed under `slate/init-{digest}.mp4` or `gap/init-{digest}.mp4`, and manifests take nothing for it from the track's first media. A kept manifest is rendered again when a first init segment becomes known.

**Left.** Gaps that an older release decided have no mark, and change once as before. Those that a new store proposed [without its peers' word](early-gap-after-a-move.md), or [after `recover`](recovered-gap-has-two-bodies.md), are fixed.
`slate/init.mp4` and `gap/init.mp4` still answer with a guess before the first media, but no manifest of marked gaps names them.

**Wrong guess.** The mark first had bit 12, which the coded marks use to say that cues follow. The store's test showed it missing.

**Cost.** The last free mark. Packagers are upgraded before stores. A slate from before an encoder's first word may not decode under that encoder's init segment, so players change format after it.
ffmpeg does not, so a recording that it decoded under `794e05a` may now need `lockstep clip`. Of an HLS recording of 5.1 AAC that opened on three such slates, it decoded only the slates: 282 of 750 frames, against all before.
A mono one came out as stereo. hls.js, dash.js and Shaka crossed the change. A slate that is published before its track's format is known cannot both keep its bytes and be in that format.

**Tests.** `TestAGapBeforeATracksFirstMediaNamesAFormat`, `TestAGapBeforeATracksFirstMediaHasOneBody`
