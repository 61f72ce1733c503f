# Pushes that wait for an anchor can lose pictures if they are many, or are moved far (open)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md). A model's second reading measured it.

**Cause.** An encoder asks for an anchor only for its newest time base. So a push of under half a second was lost, and while two sites' stores were away, so was one of any length between two reconnects.

**What is fixed.** Each such push now gets [an anchor of its own](../joining-time-bases.md#an-anchor-for-each-push) with the newest one's, where it came.
That covers long absences, pushes within a held segment, channels with a backup input, and a restart of all encoders. No room is made for them any more.

**What is left.**

| Case | What is lost | Why it is open |
|---|---|---|
| Over 15 pushes wait together. | The oldest stay in files. | A stored decision has room for 16 anchors. |
| A push comes within the last one's segment, and then waits over 6 s for its anchor, or all encoders restart. That segment is padded, so the push is moved by up to a segment. | Nothing, until the channel is over 2 s ahead of the clocks. That takes two such moves, or segments of over 2 s. Then the correction of drift skips half a second at a time, and a further such push loses what lies in the padded segment. | A store takes short copies for a gap, so the segment cannot be left to a replay. Bearing more drift would put blackouts further from the clock. |
| The anchor is decided within about 0.2 s of the end of those 6 s, or as all encoders restart. | What came in the padded segment stays in files. | The encoder cannot know of a decision that is on its way. |
| One encoder misses a brief push's anchor, and the others restart before the next push, with nothing left on disk. | Nothing, but that encoder can air the push a second time. | Only an encoder's memory and files say which anchors it has used. |
| A push is moved across a blackout's edge, or is shorter than a segment and comes within 3 s or so of one. | [That segment](moved-push-outlasts-a-blackout.md) or that push stays in files. | It must not air outside the blackout. |

With a copied track, waiting pushes [add up](copied-reconnects-add-up.md) as any do. One is left out if it would move the newest by over two segments and a second.

**Tests.** `TestPushesThatWaitAreAiredHoweverManyAndHoweverFarTheyMoveTheChannel` and `TestABriefPushAirsOnceHoweverEncodersRestart` are marked, and so are the histories of `TestPushesAirOnceAndInOrder` that get over 2 s ahead. That test's others, and those beside it, show what is fixed.

**A second reading** by a model found [four more faults](../joining-time-bases.md#a-second-reading-of-those-anchors), which are fixed.
