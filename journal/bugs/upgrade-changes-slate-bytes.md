# After the upgrade from the first release, slates that it listed have other bytes under the same URLs (open)

A model-run test of the upgrade read a slate before and after it. A cache's old video slate does not decode under the new
`slate/init.mp4`. Segments of media keep their bytes.

**Cause.** Slates are made on request. The first release's were always the stand-in's H.264 and AAC, which broke playback of other
encoders' tracks. Their replacement has the same URLs.

**Fix.** None. New URLs would break whatever follows the documented ones, and a gap does not say which release listed it. Purge
`slate/` and `gap/` from caches once the packagers are upgraded.

**Cost.** None.

**Test.** `TestASlateHasTheBytesThatTheFirstReleaseServed`
