# A copy that might have two encoders' frames aired if no other site had one

**Found by** a model's reading of [an admitted limit](chunks-of-either-encoder.md). Such a segment may not decode.

**Cause.** The copy only ranked last, so that a replacement's whole slot was never lost.

**Fix.** Once two encoders have sent a slot, a copy is short if a new connection carried it on without repeating a frame or starting at a keyframe. A gap is better than a segment that may not decode.

**Cost.** An encoder that names no run, opens a connection for each chunk, and restarts within a slot loses that slot at its site. Four tests demanded that slot. They now demand it of a named run, of one connection, or of requests that overlap.

**What failed.** Refusing a copy that may be filler in the same way made gaps of up to nine slots of programme after each filler, for an encoder that gives only filler a `styp`. Filler decodes, so it [still ranks last](filler-without-its-styp.md).
Refusing joins on one connection too lost the slots of replacements that keep theirs, which only a proxy can mix.

**Test.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`.
