# A cue that first comes with a backlog can end a break twice, or leave it without a tag (open)

**Found by** a model's reading of the manual's limits. The second end was shown in a unit test.

**Cause.** After an outage, live slots are decided before older ones. A live slot may close a break at its planned end while another store closes it earlier, by a return that has just come.

**Not fixed.** A backlog's lead track would have to wait for the live outcomes that bear on its breaks. That was not tried.

**Test.** `TestABreakEndsOnceThoughItsReturnComesWithABacklog` is marked. It fails if either slot lacks the break.
