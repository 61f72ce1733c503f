# With parts, a fragment of subtitles kept only its last 32 parts

**Found by** a model tester, who sent fragments of 20 s. The first 4 s of each aired empty, and no answer said so.

**Cause.** The bound on a fragment's length counted slots, which are parts on such a channel.

**Fix.** It counts segments, as the manual does. A fragment that has words before its last 32 segments gets 413, and the rest of it is kept.

**Test.** `TestALongFragmentOfSubtitlesKeepsItsSegmentsOrSaysSo`
