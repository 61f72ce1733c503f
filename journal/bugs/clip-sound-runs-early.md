# A clip's sound ran early after a gap, and `clip` failed on slot numbers over 31 bits

**Found by** a model-run test with ffmpeg as the player.

**Cause.** Players close up a hole in a sound track. The playlist library limited the media sequence.

**Fix.** Gaps in the sound are filled with silence, and `clip` reads playlists itself.

**Cost.** None known; not measured.

**Test.** `TestAClipHoldsEveryFrameAtItsTrueTimeAndNamesTheGaps`, `TestAnySlotNumberWillDo`.
