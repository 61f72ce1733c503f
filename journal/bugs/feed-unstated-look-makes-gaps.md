# A feed that stated its shape or colour in only some keyframes was all gaps

**Found by** a model-run test of [the fix for a changing shape](feed-shape-and-colour-frozen.md), which had caused it. It was in no release.

**Cause.** A keyframe that stated no pixel shape, or no colour, counted as another look, so every slot had two.

**Fix.** What a keyframe leaves unstated is taken to be as earlier ones stated it, unless the size differs.

**Cost.** At first that had no limit, which was [a bug of its own](feed-unstated-look-kept-for-hours.md).

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix.

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne`
