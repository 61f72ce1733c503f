# dash.js sometimes never ended a recording, whose MPD stopped short of its last frames

**Found by** a full run of CI, in which `TestAProgrammeOnAirPlaysToItsEnd` failed once.

**How it showed.** At the end, the player went back half a second and paused there. The page never got `ended`.

**Cause.** A static MPD lasted a whole number of slots, but a slot's last frame ends after the boundary. Every 200 ms dash.js asks whether it is past the stated end.
If it asks while those frames play, it pauses and seeks to the end, and then backs off from there.

**Fix.** A static MPD and its last Period last until the millisecond after their last frame, if that ends after the boundary.
With dash.js made to ask every millisecond, 7 of 8 plays hung in that way before, and 12 of 12 ended after.

**Wrong guess.** A race as the MPD turned static. That was ten seconds earlier, and a plain recording hangs too.

**Cost.** The stated length is no longer a multiple of the segment. The audit demanded that, and now demands this length.

**Test.** `TestARecordingsPeriodsFillItsWholeRange`
