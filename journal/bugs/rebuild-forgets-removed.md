# A cluster whose stores were all rebuilt forgets its removed channels (open)

**Found by** a model-run test of the operator's tools.

**How it shows.** A removed channel cannot be put back, so its recordings, though whole, are not served. Its name is accepted for a new channel, which goes live.
The archives refuse to record that one, and `status` says so, but the stores can then never free it.

**Cause.** The list of removed channels is no part of the file's text. Only stores hand it on, and the copy of the file in `_archive/` lacks it.

**Not fixed, and not yet tried.** Asking packagers would do only if they kept their folders. The archives must keep the list, and `recover` must hand it to the stores.

**Test.** `TestStoresThatAreAllRebuiltStillRefuseARemovedChannelsName` is marked.
