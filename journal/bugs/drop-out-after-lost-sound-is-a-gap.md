# A drop-out that began with lost sound made a gap and lost its break, though the backup was whole

**Found by** a model-run test of [the fix for a backup's own break](lost-sound-airs-the-backups-break.md), which caused it. The primary lost 0.1 s of sound, and then all its packets, among them a cue that both inputs carried.

**Cause.** That fix takes a slot back from the backup if the primary has lost only sound and has no such cue. A loss of pictures is noticed only when packets resume, so a silent primary passed for one that had lost only sound.

**Fix.** The slot is taken back only while the primary's pictures are coming.

**Cost.** None was measured.

**Test.** `TestADropOutAfterALossOfSoundIsFilled`. On real processes, drop-outs of 0.8, 1.5 and 4 s were then filled, and their breaks listed.

**Since replaced.** [Only the active input's cues count](../one-input-at-a-time.md) now.
