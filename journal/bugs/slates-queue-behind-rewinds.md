# Live slates queued behind rewinds, and a frozen HTTP/2 viewer was never dropped

Model-run tests opened day-long recordings during a gap, and stopped reading under HTTP/2.

**Cause.** Slates shared 32 jobs with `start=` manifests. The write deadline of `net/http` only queued a reset behind the blocked
write.

**Fix.** Jobs take turns only for the archives and for rendering manifests, and a slate needs neither. The event loop serves
HTTP/2, and times each stream and each connection.

**Cost.** Not measured.

**Test.** `TestALiveSlateWaitsForNoRewind`, `TestWindowsAreKeptAndAStalledStreamIsCut`
