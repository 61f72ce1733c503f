# When a backlog had crossed, some of its listed segments answered 503, "too many requests"

**Found by** a model-run audit: 450 reads of 118,459. On one machine, 62 of 5,552 failed, and those that were looked at came within two seconds of the `start=` playlists' return.

**Cause.** The backlog is listed all at once, and it is behind the live window, so its reads are rewinds. A packager fetched 24 of those at a time, however small, and refused one
that was the 513th or had waited a second.

**Fix.** Rewinds are bounded by their bytes. They have 12 MiB, and each counts as 64 to 512 KiB. So 24 large ones go on at once, as before, and up to 192 small ones; 2,048 may wait.
Segments that are joined from parts have such a bound too. Reads of the archive keep theirs, since their size may be unknown.

On real processes, after a pause of 44 s, 864 small segments were asked for at once. Three runs of the old build refused 313 to 352, and five of the new 0, 0, 0, 119 and 155.
All ran on two cores of an overloaded machine.

A packager that was short of processors [still refused every rewind](busy-packager-refuses-every-rewind.md), which has since been fixed. With three clusters on those two cores, two packagers refused 189 and 305 of the 864,
all because their event loops were behind. Their neighbours refused 13 and 100 of a burst of 480 that had waited too long.

**Tried before.** [A faster backlog](small-backlog-crosses-slowly.md) hid it in one run.

**Cost.** Up to 192 connections to a store for rewinds, in place of 24. Under overload a refusal can come a second later, or two with parts.

**Tests.** `TestABurstOfRewindsAfterAPauseIsServed`, `TestABurstOfRewindsOfPartsIsServed`, `TestRewindsUnderWayAreBoundedByTheirBytesAndHoldUpNoLiveRead`
