# With its default settings, Shaka sometimes skips more than a gap in HLS (a limit)

**Found by** CI, in which `TestGaps` failed now and then.

**Cause.** Two races inside Shaka 5.3.8, when it changes between backup regions at a gap. [gaps-in-players](../gaps-in-players.md#why-shaka-skips-a-slot-when-it-joins-during-a-gap)
has the traces. It shows about one time in fifty, and one in three when the page is short of a processor.

**Why it is a limit.** On the same playlists, the released Shaka skipped too much in 14 trials of 36, and in none of 36 with one condition added to its code for each race.
The only playlist that avoided them had no backups, which takes away the viewer's failover. The advised settings avoid both races.

**What it costs.** With 24 pages on five cores, 45 viewers joined during a gap of 16 s. Ten lost more pictures than the gap's, and the worst lost 3.1 s more.
Two others leapt and then stood still for the 36 s that their trials had left. That stall was not traced.

**Test.** `TestGaps`, in the trial "joining during a gap". With the advised settings Shaka may skip only the gap. With its defaults it may lose 10 s more,
counted in pictures that it never decoded. The playhead's leaps are a poor measure, since the first race throws it to the live edge and back.
