# An ffmpeg that has not caught up in 90 s is ended, and the slots that it owed are lost (open)

**Found by** a model's review of [the fix for shorter spells](starved-ffmpeg-loses-its-backlog.md), and shown in a unit test. A lane's third backlog at once has only 15 s. Slots that another site has are safe.

**Cause.** The input that waits is in memory, and each backlog keeps an ffmpeg, so both are bounded.

**Not built.** Saving that input on disk, and encoding it once there is time. No fix has been tried.
Sparing an ffmpeg that still makes frames would gain little. One that needs over 90 s for a backlog of 20 s runs at under a quarter of real time, so later backlogs pile up and pass the bound on their number.

**Test.** `TestAnFFmpegThatIsStarvedForMinutesLosesNoSlot` is marked, for the slots that the one ffmpeg owed.
