# An ffmpeg that has not caught up in 90 s is ended, and the slots that it owed are lost

**Found by** a model's review of [the fix for shorter spells](starved-ffmpeg-loses-its-backlog.md), and shown in a unit test. A lane's third backlog at once has only 15 s. Slots that another site has are safe.

**Cause.** The input that waits is in memory, and each backlog keeps an ffmpeg, so both are bounded.

**Tried.** Dropping the transcoder's limit on time. The marked test then passes, and so does the one on the number of backlogs.
It was not kept. A hung ffmpeg cannot be told from a starved one, so it would never be ended, and two such would leave every later backlog only 15 s.
An ffmpeg that needs over 90 s for a backlog of 20 s runs at under a quarter of real time, so later backlogs would pass the bound on their number anyway.

**Not built.** Saving that input on disk, and encoding it once there is time.

**Fix.** The input is [kept on disk](../feed-on-disk.md), and the slots that an ended ffmpeg owed are made from there.

**Test.** `TestFFmpegsThatAreAllStarvedForMinutesAreFewAndLoseNoSlot` starves every ffmpeg for five minutes.
