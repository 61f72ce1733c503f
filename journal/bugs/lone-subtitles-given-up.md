# A slot of subtitles that one site alone has is lost if that site is slow to offer it, or dies first (open)

**Found by** the simulator, in 2 of 30,000 fresh seeds with subtitles. It has not been shown on real processes.

**How it shows.** In seed 2003400206591 the site's offer leaves half a second after its copy is complete, 8 ms after the others have begun their ballot. In 2003500208248 its store dies 19 ms after the copy is complete.

**Cause.** Pictures wait for subtitles, so two sites give those up 100 ms after the pictures are decided, and do not wait for a site that is out of reach.

**Not fixed.** No change has been tried. A longer wait holds up the pictures in every slot whose subtitles never come.

**Test.** `TestSubtitlesThatOneSiteHadInTimeAreKept` is marked.
