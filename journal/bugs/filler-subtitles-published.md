# Blank filler subtitles were published in place of two sites' words

**Found by** a model-run test of ingest, in which one site lost its input.

**Cause.** Only pictures and sound asked whether a fragment was filler.

**Fix.** Subtitles ask too. Filler leaves a hole in its slots, so that site has no copy, and real words may still be sent in its place.

**Wrong guess.** That filler could pass for silence. Stores give up early on subtitles that have stopped, so a second test lost the first words after it. The store now hears that the upload began.

**Cost.** While every site sends filler subtitles beside real pictures, each slot waits the 100 ms that late subtitles get.

**Test.** `TestFillerSubtitlesMakeNoCopy`.
