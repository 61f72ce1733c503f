# Subtitles that only one site has are lost if its offer comes over 100 ms after the pictures are decided (open)

**Found by** the simulator, in 2 of 5,000 fresh seeds with subtitles.

**Cause.** Pictures never wait for subtitles for more than `TextGrace`, and nothing tells the other sites that a slow one has them.

**Not fixed.** A longer wait would make pictures late whenever subtitles stop. It has not been tried to have a site say early that it has a slot's subtitles.

**Test.** `TestSubtitlesThatOnlyASlowSiteHasArePublished`, marked as expected to fail.
