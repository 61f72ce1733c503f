# An encoder that restarts as the timestamps go back a little can make a slot from other pictures (open)

**Found by** a model's sweep of `test/anchorsim`, in one of 120 fresh seeds. It was not run on real processes.

**How it shows.** A head end is silent for 0.46 s, and comes back with its timestamps 1.36 s behind. One site's encoder restarts meanwhile. It starts one slot 14 pictures after the other two sites, under the same anchor, so no ranking tells the copies apart.
Its copy comes about 4 s after the slot's start. It could air only if the slot were still undecided then, which that simulator does not play.

**Cause.** From one picture to the next, the timestamps go back by under a second, so the two running encoders see no jump and keep the slot that they have made. The third has not seen the pictures before.
Its store finds the same pictures and timestamps as at the others, and rightly gives it their anchor. It then makes every slot that it has kept pictures for, and the first of those has repeated timestamps.

**Why it was called a limit.** The source has given one slot's timestamps to two runs of pictures, and an encoder that has started since the first cannot know that. Both are the source's pictures for that slot, so either may air. But the other two sites do know, and could tell it, so the judge no longer excuses it.

**Test.** `TestARestartedEncoderMakesNoSlotAgainFromRepeatedTimestamps` plays seed 9064, and is marked.
