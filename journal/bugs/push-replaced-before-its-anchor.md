# Pushes that waited for an anchor could lose pictures

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md). A model's second reading measured it.

**Cause.** An encoder asks for an anchor only for its newest time base. So a push of under half a second was lost, and while two sites' stores were away, so was one of any length between two reconnects.

**Fix.** Each such push gets [an anchor of its own](../joining-time-bases.md#an-anchor-for-each-push) with the newest one's, where it came.
That covers long absences, pushes within a held segment, channels with a backup input, and a restart of all encoders. No room is made for them any more.

A push may be [moved by up to 30 s](../staying-ahead.md), and across [a blackout's edge](moved-push-outlasts-a-blackout.md).
An encoder that had missed a brief push's anchor could air it again once the others had restarted. The voters now pass over a push that another site no longer lists, if a series has been decided since it came. Going by that series alone lost pushes whose anchors no encoder had heard.

**A second reading** by a model found [four more faults](../joining-time-bases.md#a-second-reading-of-those-anchors), which are fixed. Two cases stayed open for longer.

**The anchor came just as the hold ended.** After 6 s an encoder pads the segment that it has held for the next push. The voters had been told that the rest of it was free, and could be putting the push there just then.
While stores are away the padded slots are now [kept back](../../internal/encoder/transcoder/padded.go), until the anchor shows whose they are. If they are the push's, a replay makes them from both.
Withdrawing the offer some seconds before padding would only have narrowed the race, since a ballot can finish at any later time.
The stores' return was swept frame by frame across the end of the hold, in three stories. 15 of those 81 lost pictures, and now none does. Nor do 40 in which all encoders restart within 0.6 s of that return.

**Over 15 pushes waited together.** A decision kept 16 anchors. Once the version gate is open, one that places more keeps them all until the next series.

**The limits.** Of more than 255 pushes that wait together, the oldest stay in files: 260 lost the first four. A segment is padded for good if its stores answer throughout, and still take 6 s to decide.

**Tests.** `TestPushesThatWaitAreAiredHoweverManyAndWheneverTheirAnchorComes`, `TestAPushLosesNoPictureThoughItsAnchorComesAsTheHoldEnds`, `TestABriefPushAirsOnceHoweverEncodersRestart`, `TestPushesAirOnceAndInOrder` and those beside them.
