# Confirming a recovered plan deleted what the operator's file held

**Found by** a model that tested recovery on real processes. Every node's folder was emptied, and the archives' copy of the plan was replaced by one from before a hold and a longer retention.

**Seen.** `recover` began from that copy, and deleting was suspended as it should be. `apply` of the operator's file, which had both changes, was refused for other reasons. `control confirm` then succeeded with no warning, and the held spans were deleted in every region.

**Cause.** Only the operator's reading of `lockstep export` stood in the way, though the command had the file in hand.

**Fix.** While deleting is suspended, `control confirm` compares the plan with the file, and exits with 3 if the plan keeps less of any channel. `--force` overrides that, for a file that is merely old.
A lost hold that was made through the API is in no file, so the operator must still check for those.

**Test.** `TestAHoldOrRetentionThatOnlyTheFileHasIsFound`.
