# Sound from before a jump back aired under later pictures

**Found by** a model-run test of feeds on real processes. The sound was a gap for the length of the jump, and then the old sound played.

**Cause.** Sound trails its pictures in a multiplex. What came after the first new picture was placed by the new anchor, if it was within 10 s.

**Fix.** Each sound's jump is paired with that of the pictures. Sound that has yet to make its own is dropped, and sound that makes it first ends its run.

**Cost.** One wrong decode time of a picture can cost the sound that is in flight, and half a second more.

**Tests.** `TestSoundFromBeforeAJumpNeverAirsAfterIt`.
