# A push that is replaced before it has an anchor is not aired (open)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md). A model's second reading measured it.

**Cause.** An encoder asks for an anchor only for its newest time base. When the next begins, it lets go of the pictures that still wait.
In the test a push of 9 pictures at 25 a second was lost, and one of 12 was aired, with the next 3 frames later. While two sites' stores are away no anchor comes, so a push of any length between two reconnects is lost to viewers and the recording.

**Why it is open.** The pictures are at hand, and so is their place. Reports and decisions would have to carry every time base that waits, in order, and a replay would have to make the older ones.

**Test.** `TestAPushThatIsReplacedBeforeItHasAnAnchorIsAired` is marked.
