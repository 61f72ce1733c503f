# When a backlog has crossed, some of its listed segments answer 503, "too many requests" (open)

**Found by** a model-run audit: 450 reads of 118,459. On one machine, 62 of 5,552 failed, and those that were looked at came within two seconds of the `start=` playlists' return.

**Cause.** The backlog is listed all at once, and it is behind the live window, so its reads are rewinds. A packager fetches 24 of those at a time, and refuses one that has waited a second.
While it is short of processors it fetches two, and refuses the rest at once. A retry is served.

**Tried.** Only [a faster backlog](small-backlog-crosses-slowly.md). The same run then had no such failure in 5,549 reads, but the bounds are as they were, so that may be luck.
They keep rewinds from crowding out live reads and memory. A bound by bytes would let more small segments through, and has not been built.

**Test.** `TestABurstOfRewindsAfterAPauseIsServed` is marked.
