# Blank filler subtitles were published in place of two sites' words

**Found by** a model-run test of ingest, in which one site lost its input.

**Cause.** Only pictures and sound asked whether a fragment was filler.

**Fix.** Subtitles ask too. Filler leaves a hole in its slots, so that site has no copy, and real words may still be sent in its place.

**Cost.** If every site sends filler subtitles beside real pictures, that is now a silence, with the manual's rule for the first slot after one.

**Test.** `TestFillerSubtitlesMakeNoCopy`.
