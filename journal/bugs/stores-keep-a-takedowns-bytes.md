# Stores keep a takedown's bytes until they expire (open)

**Found by** a model's review of the manual's limits. Stores refuse the range to viewers at once, but their disks usually have it until half an hour after it aired. Caches may keep it for a year, unless they are purged.

**Cause.** A store frees a taken-down copy no sooner than any other, since voting and repair know nothing of takedowns. Segments are served as never changing.

**Not fixed,** and no fix has been tried.

**Test.** `TestAStoreFreesATakedownsCopiesAtOnce`
