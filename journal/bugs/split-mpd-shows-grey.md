# With parts, a split MPD shows grey in place of the operator's slate

**Found by** a model tester, with a blackout across a break.

**Cause.** The picture is coded for one part's frames. The break's Period asked for a whole segment of slate, which fell back to grey.

**Fix.** That segment is made of its parts' slates, for slots from version 6. It costs nothing.

**Test.** `TestABreaksSlateShowsThePictureOnAChannelWithParts`.
