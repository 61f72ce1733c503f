# A test killed a slot's only two encoders before they had sent it

**Found by** `TestThreeFFmpegsSurviveARestart`, which had a gap in slot 5 on busy cores. A model made it fail at will, with an `FFMPEG` that starts 0.8 s late.

**Cause.** The test killed the only two encoders of that slot 0.7 s after its end. The recipe's test picture is paced from ffmpeg's own start, so it stays late by as long as that took. Nobody had the slot's last frames, and the gap was right.

**Fix.** The test waits until slot 5 is decided on every track before it kills them. It then runs for four slots from the one in which they died, so the restarted site still has to make as many alone. Slot 5 still may not be a gap.

`TestALossAtOneSiteOrTwoIsNeverSeen` had the same race. It killed an encoder 3.5 s after two slots that only its site was fed. Run three at once on three cores, one had gaps in just those two, which no site had a copy of.
It now waits until they are listed, which must be within three segments of their end.

**Cost.** None, unless slot 5 takes over 2 s to be listed. With the late `FFMPEG` the old test failed, and the new one passed.
