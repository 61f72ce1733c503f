# After the upgrade from the first release, slates that it listed had other bytes under the same URLs

A model-run test of the upgrade read a slate before and after it. A cache's old video slate did not decode under the new
`slate/init.mp4`. `gap/init.mp4` changed too.

**Cause.** Slates are made on request. The first release's were always the stand-in's H.264 and AAC, which broke playback of other
encoders' tracks. Their replacement had the same URLs.

**Fix.** A track that the first release may have served keeps that release's slate for life. A gap does not say which release
listed it, but the track's first init segment does: only the first release kept an encoder's own. New URLs were weighed and dropped,
since they would rewrite listed entries.

**Cost.** Such tracks get the slate in their own codec only for gaps that [name a format](slate-keeps-first-format.md), and the stand-in's never. An external
track that had no init segment at all at the upgrade cannot be told from a new one, and its video slate still changes. On the stand-in's
channels a playlist names `slate/init.mp4` where the first release named `init.mp4`, with the same bytes.

**Test.** `TestSlatesOfTheFirstReleaseKeepTheirBytes`, `TestASlateHasTheBytesThatTheFirstReleaseServed`
