# After a rebuild, an ended channel answered 503 once its packagers restarted

**Found by** a model-run test of the operator's procedures, in five runs of five. `57fe28e` does the same. All three stores had lost their disks while the packagers ran on, and had freed nothing of the channel.

**Cause.** Recovering stores took the channel's outcomes from the packagers, but asked only each other for the init segments that those name. No encoder sends an ended channel's again, and a restarted packager asks only the stores.

**Fix.** While it recovers, a store asks every node in reach for them. On real processes the recording was served after the restart, in two runs.

**Cost.** One more question for each init segment that is lacking. A cluster that an older release has rebuilt is not mended.

**Test.** `TestStoresThatRecallASlotFromAPackagerGetItsInitSegmentToo`
