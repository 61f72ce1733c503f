# The takedown of an archived match left its bytes in the stores' open media files

**Found by** a model-run test of [erasing on stores](stores-keep-a-takedowns-bytes.md), on real processes. With one small channel on air, all three stores still had the bytes 75 s later. They served none of them.

**Cause.** A store passed over the takedowns of channels that it no longer had. Those copies are free already, but a file goes only after it has filled, which is slow at a low bitrate.

**Fix.** Any new takedown ends the open file. That then goes when the other channels' copies in it are freed.

**Not chosen.** Moving those copies out at once. The store has forgotten the match, so it would have to do that for takedowns of channels that it never had.

**Cost.** Every store ends a file early for each takedown, and once after a start if the cluster has any.

**Test.** `TestATakedownOfAChannelThatHasLeftEndsTheOpenFile`
