# Pushes that wait for an anchor can lose pictures if they are many, or the anchor comes as a hold ends (open)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md). A model's second reading measured it.

**Cause.** An encoder asks for an anchor only for its newest time base. So a push of under half a second was lost, and while two sites' stores were away, so was one of any length between two reconnects.

**What is fixed.** Each such push now gets [an anchor of its own](../joining-time-bases.md#an-anchor-for-each-push) with the newest one's, where it came.
That covers long absences, pushes within a held segment, channels with a backup input, and a restart of all encoders. No room is made for them any more.

A push may now be [moved by up to 30 s](../staying-ahead.md), and across [a blackout's edge](moved-push-outlasts-a-blackout.md).
An encoder that had missed a brief push's anchor could air it again once the others had restarted. The voters now pass over a push that another site no longer lists, if a series has been decided since it came. Going by that series alone lost pushes whose anchors no encoder had heard.

**What is left.**

| Case | What is lost | Why it is open |
|---|---|---|
| Over 15 pushes wait together. | The oldest stay in files. | A stored decision has room for 16 anchors. |
| The anchor is decided within about 0.2 s of the end of those 6 s, or as all encoders restart. | What came in the padded segment stays in files. | The encoder cannot know of a decision that is on its way. |

**Tests.** `TestPushesThatWaitAreAiredHoweverManyAndWheneverTheirAnchorComes` is marked. `TestABriefPushAirsOnceHoweverEncodersRestart`, `TestPushesAirOnceAndInOrder` and those beside them show what is fixed.

**A second reading** by a model found [four more faults](../joining-time-bases.md#a-second-reading-of-those-anchors), which are fixed.
