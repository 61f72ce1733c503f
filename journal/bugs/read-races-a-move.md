# A store answered 404 for a copy that it had just moved, and logged it as damaged

**Found by** a model, in the logs of a test with full disks: all three stores reported missing files as the pressure began.

**Cause.** A copy was looked up, then moved and its old file deleted, and only then read. Those lines came from the scrub. A request took the same
path, by reading, and its 404 says that the store lacks the copy.

**Fix.** After a failed read the store looks the copy up again, and reads it from its new place. It complains only of a copy that is still where it failed.

**Cost.** None measured; only a failed read does more.

**Test.** `TestAReadFollowsACopyThatIsMovedMeanwhile`.
