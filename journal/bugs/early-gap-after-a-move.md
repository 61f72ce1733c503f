# A gap before a track's first media can change its format if a new store decided it (open)

**Found by** a model, in reading what [a fix](moved-track-marked-unfed.md) leaves. It was not run on real processes.

**How it shows.** A track of an outside encoder has had no media, and a store joins its channel, as in a move. The gaps that it proposes are not marked `Unfed`. Without a slate they name no format,
so their codec and `gap/init.mp4` [change once](early-gap-has-two-bodies.md) if the first media is not H.264 or stereo AAC.

**Cause.** The new store cannot tell whether the slots before its seat had media, until its floor passes them.

**What failed.** Taking it that they had none gave a wrong codec to gaps of tracks that were fed, which is far more common.

**Not built.** Having peers say with their votes that a track has had no media.

**What to do.** Move a channel before it starts, or once all its tracks have had media.

**Seen once, with no move.** In a model-run test, one site's stray 5.1 init segment set the format of a stereo channel's opening slates, and ffmpeg then read 281 of the recording's 750 frames. `794e05a` gave all. By the code, a gap's proposer goes by its own site's init segment first.

**Test.** `TestAGapAfterAMoveAndBeforeTheFirstMediaNamesAFormat` is marked.
