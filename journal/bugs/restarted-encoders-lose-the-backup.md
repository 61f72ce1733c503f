# Encoders that restart while every store is down lose the backup's slots, if the primary dies (open)

**Found by** a model-run test of [the fix that keeps such encoders' feeds](feed-is-dropped-while-its-store-is-away.md), on real processes. With stores down for 42 s, up to 19 segments became gaps, though the backup was whole. With no restart there were none.

**Cause.** Read, and not traced. When the stores return, the switch starts at the present. A fill goes back only two segments, and not at all for an input that has had no run. So the backup's kept frames are dropped.

**Not tried.** A fill could start where the primary's kept frames end. The two inputs get their anchors apart, so the backup's frames would have to be kept, and their slots held open, until both have one.

**Test.** `TestEncodersThatRestartWhileStoresAreDownMakeTheBackupsSlots` is marked. It fails if the primary's slots or live ones are lost, or any with no restart.
