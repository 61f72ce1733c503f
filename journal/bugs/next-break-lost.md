# One frame of overlap between two breaks lost the second

**Found by** a model-run test of feeds on real processes.

**Cause.** A return that came a frame after its break had run out ended the next one. And under one event id, a start within a running break passed for a repeat.

**Fix.** A return for a break that has just run out ends no other. A new cue that outlasts the running break starts the next, and ends that one.

**Left open.** Under one event id, a return in a break's first second [may be taken for the one before](early-return-under-one-id.md).

**Test.** Four cases of `TestSignalsBecomeBreaks`.
