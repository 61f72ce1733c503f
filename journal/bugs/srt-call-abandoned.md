# An SRT caller dropped a call that the head end had accepted

**Found by** a model's reading of the SRT library, and shown with ffmpeg behind a round trip of 0.36 s. That ffmpeg then exited.

**Cause.** The first call to time out cancelled all the others.

**Fix.** Calls go on at the same pace, and only an answer ends the rest.

**Cost.** None.

**Tests.** `TestACallThatTimesOutEndsNoOther`.
