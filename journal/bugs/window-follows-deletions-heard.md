# A paused or ended channel's window follows each packager's deletions, and its first Period can move (open)

**Found by** a model's recorded upgrade from `c35a30af`, whose archives kept 70 s. Manifests with the same newest segment differed in 57 of 6,661 comparisons. The upgrade had no part in it.
A second run had 2 in 5,138, after the gate had opened: two MPDs gave one Period the ids 899777064 and 899777068.

**Cause.** Where retention reached into a window, the window started after the catalog's newest deletion. Packagers hear of that at different moments, and between two edges. A window as long as the retention was enough.
With under about six minutes of retention beyond the delay, the rows back to the last five-minute Period were gone too. The first Period then started at the oldest row, and so moved with each deletion, against promise 3.

**Options.** Refusing such plans would stop bookings with a short `archive_retention`, for the sake of an output that they may not use. Taking the last five-minute mark for the Period's start is wrong if a gap has expired since.

**Fix.** The window goes by what the plan keeps: the longest retention and the holds, counted from the edge with six segments to spare. If that is under five minutes, Periods start so often that the first one's start is kept.
Slots from before version 5 are rendered as before, since `c35a30af` may list them too.

**Cost.** Such a window gives up each Period 12 s sooner, with 2 s segments. It also follows a shorter retention at once, though archives wait a day. With under six minutes of retention, Periods are cut anew when the gate opens or the retention changes.

**What is left.** Deletions overtake the plan's figure while the edge stands still, in a pause or after the channel's end. The window must then shrink with no new outcome, or list what is deleted.
The first Period then keeps its start if the stores' bookmark shows that nothing has begun one since the last five-minute mark, unless the output splits or has a delay.
Holding deletions back behind a paused edge has not been tried.
A run with the fix had 14 differences in 6,585. Three came before the gate opened. The other 11 were on ended channels, and each earlier manifest began with a segment that was over 80 s old at the later one. None was on a running channel.

**Tests.** `TestAWindowThatRetentionCutsIsTheSameAtEveryPackager`, `TestAPausedWindowKeepsItsFirstPeriodAsRetentionOvertakesIt` and `TestAWindowKeepsItsLengthWhileAnythingKeepsItsSegments`.

`TestAPausedSplitWindowKeepsItsPeriodAsRetentionOvertakesIt` is marked.
