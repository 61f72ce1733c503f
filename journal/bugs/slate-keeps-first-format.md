# After encoders change a track's codec or layout, its slate keeps the old one (open)

A model-run test of viewers changed a track from stereo to 5.1 and then lost a slot. The slate decodes under its own init segment,
which the manifests name, but not under the track's new one.

**Cause.** `slate/init.mp4` names no format, and a URL has one body. To name one, every region must know the last media before a
gap, also when the window has only gaps or the slots before it are undecided.

**Fix.** None yet. The stores would have to decide the format with each gap, which changes outcomes on the wire, on disk and in
archives. A new track for the new format avoids it.

**Wrong guesses.** Taking the format from the window would rewrite a listed entry when the last media left it. Carrying the last format in a packager's
bookmark, as a Period's start is, fails after a pause: the window is decided before the slots behind it, so a window that opens with a gap would wait for them, for up to `wait_for_site`.
A Period's start escapes that by a mark, which has no room for a format. The media after a gap is not known when the gap is listed. These were reasoned, and not built.

**Cost.** None.

**Test.** `TestASlateFollowsAChangeOfCodec`
