# A whole feed lost a slot if its size changed at a keyframe with leading pictures

**Found by** a model's second reading of [a limit's argument](whole-feeds-that-look-damaged.md), and shown in a test with real ffmpeg.

**How it shows.** An HEVC feed changes its size at a keyframe with two leading pictures that need nothing older. Every picture decodes, but the slot was short in 12 runs of 12.
It was whole in all 12 with no change of size, and in all 4 with no leading pictures.

**Cause.** A new run drops every picture that is shown before its keyframe, and the old run gets those only if the size is the same.

**Wrong guess.** That a splice has the same bytes. The stream says which leading pictures need older ones: by the unit's type in HEVC, and by `closed_gop` in MPEG-2. Only those are lost for good.

**Fix.** At a new size, the new ffmpeg starts only once the leading pictures have come. It gets those that decode, and takes over at the first of them.

**Cost.** It starts a few pictures later.

**Tests.** `TestANewSizeWhoseLeadingPicturesDecodeCostsNoSlot`, `TestALeadingPictureDecodesOnlyIfItsStreamSaysSo`
