# A site could never join an H.264 feed with open groups of pictures, so one loss at each site took the channel off air

**Found by** a model-run test of real feeds. Each site lost 300 ms once, none came back, and every slot after the third loss was a gap.

**Cause.** The first reference pictures after a recovery point release pictures from before it, which a run that starts there never had.
ffmpeg's decoder calls that an error, and `-err_detect explode` made it fatal, at every keyframe. The test of usual feeds had open groups, but of a length
that releases nothing.

**Fix.** H.264 is decoded without `explode`. `-xerror` still ends ffmpeg when a damaged picture is to be shown, and a slot already waits for all that its pictures rest on.

**Cost.** None found. Of 90 damaged pictures, each ffmpeg missed 12 with `explode` and 12 without. It more often shows the B-frames before a damaged picture first, which is
the case that the wait covers and `TestADamagedPictureShortensItsSlot` tests. Runs that start at three keyframes of each of three feeds decode every picture as the whole feed does.

**Test.** `TestUsualFeedsGiveCompleteSlots`, with "open groups that release pictures from before them".
