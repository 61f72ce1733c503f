# With a long GOP, an extension or a change of ladder put a gap in every track

**Found by** a model-run test of clients and connectors. With a keyframe every 10 s, a change with 5.7 s of notice left 4 s of gaps, though every site had every packet.

**Cause.** Such a change needs a new ffmpeg, and one started only at a keyframe still to come. Any GOP longer than the notice left slots that none made. So did one of over 10 s, whatever the notice.

**Fix.** A feed always keeps its past, back to a keyframe that is 12 s old. A run that no keyframe has started 3 s before it is due starts from the last one.

**Cost.** At least 12 s more of each input in memory, and at most 120 MiB.

**Test.** `TestAChangeWithNoKeyframeInItsNoticeCostsNoSlot`
