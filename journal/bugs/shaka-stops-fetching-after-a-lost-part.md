# After a lost part, Shaka rarely stops fetching sound for a window (open)

**Found by** a run of CI. Shaka played the part after the lost one, stood still for 21 s, and then skipped 6 s.

**Cause.** It repeated in one of 192 runs. Shaka asks for the lost part by its hint, and gets 410 on both tracks. In that run it then changed variant twice in 0.15 s, opening the sound's playlist anew each time.
It went on reloading that playlist and fetching pictures, but asked for no more sound. The fault has not been found in Shaka's code, and no fix has been tried.

**Wrong guess.** That `liveSync` caused it. Half of those runs had that setting, and the one that stalled did not.

**Test.** `TestPlayersCrossAChangeOfEncoderAfterALostPart`. The mark covers only a stall of Shaka's of 10 to 23 s, with a skip of up to a window, after which it plays on with sound.
