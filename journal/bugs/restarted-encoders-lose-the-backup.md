# Encoders that restarted while every store was down lost the backup's slots, if the primary died

**Found by** a model-run test of [the fix that keeps such encoders' feeds](feed-is-dropped-while-its-store-is-away.md), on real processes. With stores down for 42 s, up to 19 segments became gaps, though the backup was whole. With no restart there were none.

**Causes.**

- When the stores return, the switch starts at the present. A fill goes back only two segments, and not at all for an input that has had no run. So the backup's kept frames were dropped.
- A store waited only for the slots that the active input's frames were kept for.

**Fix.** Once the active input has its anchor, or has no frames that wait for one, the other makes every slot of the wait that it lacks. That covers a primary that died, came late or dropped out.
The other's frames are kept until then, and the store waits for their slots. Only an encoder that has made no slot since it started does this.

**What failed.** A primary that came back just as a slot began made that slot's pictures and no sound, so the backup could not fill it. It now leaves that slot alone, as in a live fill.

**Cost.** Both inputs' backlogs may be encoded at once.

**Test.** `TestEncodersThatRestartWhileStoresAreDownMakeTheBackupsSlots`.
