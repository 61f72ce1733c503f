# Some pushes that are replaced before they have an anchor are not aired (open)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md). A model's second reading measured it.

**Cause.** An encoder asks for an anchor only for its newest time base. So a push of under half a second was lost, and while two sites' stores were away, so was one of any length between two reconnects.

**What is fixed.** Such pushes now [take the first segments of the next one's anchor](../joining-time-bases.md#pushes-that-wait-together), and are made from disk.

**What is left.** These stay in files:

- A second or later push that waits, if the absences since the first add up to more than about two segments. Only the first one's place is decided, and this one would air too far from where it came.
- A push shorter than a segment that begins and is replaced while the segment of the push before is held. Room for it would put the channel so far ahead that more pictures are skipped than it has.
- Any such push of a channel that has a backup input, which may have aired those slots.
- A push whose whole segments need more room than the next one may be moved by, which is about a segment.
- The segments in which such a push would air a blackout's pictures outside that blackout. They are gaps on every output.
- A segment or two of these pushes, or their sound, if all three encoders restart in the two seconds after the anchor comes.

If the room puts the channel over 2 s ahead of the clocks, as it can with segments of 4 s, the correction of drift then skips half a second or more of the next push.

**Why it is open.** Each waiting push would need a place of its own in reports and decisions.

**Tests.** `TestAPushThatWaitsBetweenTwoOthersIsAiredAfterALongAbsence`, `TestEveryPushThatIsReplacedBeforeItHasAnAnchorIsAired` and `TestARestartOfAllEncodersAsWaitingPushesArePlacedCostsNoPicture` are marked.
`TestAPushThatIsReplacedBeforeItHasAnAnchorIsAired` and `TestPushesThatWaitTogetherForAnAnchorAreAired` show what is fixed.
