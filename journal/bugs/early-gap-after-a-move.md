# A gap before a track's first media could change its format if a new store decided it

**Found by** a model, in reading what [a fix](moved-track-marked-unfed.md) left. A model-run test then showed it on real processes: a channel moved before its HEVC came, and 28 gaps were listed as H.264 and later as HEVC.

**How it showed.** A track of an outside encoder had had no media, and a store joined its channel, as in a move. The gaps that it proposed were not marked `Unfed`. Without a slate they named no format,
so their codec and `gap/init.mp4` [changed once](early-gap-has-two-bodies.md) if the first media was not H.264 or stereo AAC.

**Cause.** The new store could not tell whether the slots before its seat had had media, until its floor passed them.

**What failed.** Taking it that they had none gave a wrong codec to gaps of tracks that were fed, which is far more common.

**Fix.** Ahead of its votes, a store says below which slot a track has only decided gaps, and which format the last of them names (`wire.Unfed`). It says so only as far as it has every outcome or a peer's word, so the word cannot go out of date.
A store that has heard no encoder's init segment names that format.

**Wrong guess.** That `Unfed` could go in the marks that a part carries. An older store would take it from there into gaps after media that it knows of.

**Measured.** On real processes, no gap of four channels that moved before their first media changed its codec. Five that moved after it listed every gap as HEVC.

**Cost.** A new message, which older stores skip. It goes only with the parts of a track that has had no media, on a channel that has changed a store.
A new store still names no format if it or both its peers are of an older release, or while a slot before its seat is undecided.

**Tests.** `TestAGapAfterAMoveAndBeforeTheFirstMediaNamesAFormat` and `TestGapsBeforeTheFirstMediaKeepTheirFormatWhenAllStoresAreReplaced` fail without the fix.
That message has since given way to [the presentation record](../declared-formats.md).
