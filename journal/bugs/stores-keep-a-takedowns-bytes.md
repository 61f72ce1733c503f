# Stores kept a takedown's bytes until they expired

**Found by** a model's review of the manual's limits. Stores refused the range to viewers at once, but their disks had it until about half an hour after it aired. A store that got no more media kept its last file for good.

**Cause.** A store freed a taken-down copy no sooner than any other. And media files are shared by all channels, and deleted whole.

**Fix.** A store frees those copies at once, and repairs none of them. It ends the file that it is writing, and moves all else out of every file that has had any channel's copy of that time.
An idle store also lets its last file go once nothing in that is needed. On real processes, a search of all data folders found none of four segments 12 s after their takedown.

**Not chosen.** Overwriting each copy where it lies. That misses uploads that lost the vote or were cut short, which no record names. Going by time finds those, and needs no new record to resume after a restart.

**Cost.** A store rewrites its other channels' media of the same minutes, at the lowest priority. On the last of its room it waits. A store of `1de96a6f` that loses such a copy cannot fetch it again.
Caches are not the cluster's, and must still be purged.

**Tests.** `TestAStoreFreesATakedownsCopiesAtOnce`, `TestOtherCopiesAreMovedOutOfATakedownsFileEvenAfterARestart` and `TestAnEndedFileCanBeReleasedThoughNothingMoreArrives`
