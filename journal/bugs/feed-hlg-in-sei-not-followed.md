# A feed's change to or from HLG was ignored if only an SEI message stated it

**Found by** the fix for [a changing shape and colour](feed-shape-and-colour-frozen.md), which left it. DVB signals HLG that way, over a parameter set that says SDR. Each site kept
the transfer function that its ffmpeg had started with.

**Cause.** The encoder read a keyframe's colour from its parameter set alone.

**Fix.** It reads the message too. That holds until a keyframe starts a new sequence without it, as the standards have it. A feed that states it in only some sequences would then be all gaps.
So once it has come back within 10 s, it holds for 10 s after each statement. ffmpeg is told the transfer function, since its first keyframe may lack the message.

**Cost.** A feed that states it in only some sequences loses a slot or two of pictures at a site whose encoder has just started, and its return to SDR in the same colours is followed up to 10 s late.

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix. A feed that states it in only some sequences is now right in an HLG track, and [a bug of its own](occasional-hlg-flickers.md) in any other.

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne`
