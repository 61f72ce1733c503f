# With a site or every store down, rewinds took 7.5 s or got 503, though the archive had them

A model-run test of the released build killed one store, and then all, under rewinding viewers.

**Cause.** A read spent three quarters of its time on stores that were dead before it tried the archive, and held one of 24 places
meanwhile.

**Fix.** The archive is asked at the first refusal or silence, and first for what the region is known to have archived. Its reads
have their own queue.

**Cost.** Not measured.

**Test.** `TestARewindTurnsToTheArchiveAtTheFirstLetdown`, `TestARewindOfWhatIsArchivedStaysInTheRegion`
