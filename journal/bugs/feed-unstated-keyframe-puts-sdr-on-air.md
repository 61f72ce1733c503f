# An HLG feed's unstated keyframe put a slot of SDR on air

**Found by** a model-run test of [the fix that keeps a slot whose look is unstated](feed-unstated-look-costs-slots.md), which had caused it. It was in no release.
An encoder that started at a keyframe with no stated colour, or met two in a row, published that slot as SDR. If it opened a channel that only one site fed, the store refused the HLG that followed, until the live window was all gaps.
And with a keyframe every 5 s, HLG that had really ended stayed on three slots of SDR.

**Cause.** A run that began with no stated colour took the next stated one for its own, and finished its slot under an SDR init segment. And HDR outlasted one unstated keyframe, however far off the next was.

**Fix.** A run that did not begin in HDR gives up the slot in which HDR starts. HDR outlasts an unstated keyframe only if that comes within 2.5 s of the one before.

Of 14 slots, on real processes, with a keyframe a second unless stated:

| HLG feed | Encoders | `57fe28e` | Before | Now |
|---|---|---|---|---|
| Only the first keyframe states no colour | 1 | 1 gap | 1 as SDR, 11 gaps | 1 gap |
| Every tenth states none, from the first on, in H.264 or HEVC | 1 | 3 gaps | 1 as SDR, 11 gaps | 1 gap |
| The same | 3 | 3 gaps | 1 as SDR | 1 gap |
| Two in a row state none, twice | 3 | 4 gaps | SDR twice | 2 gaps |
| It ends, with a keyframe every 5 s | 3 | None wrong | 3 of SDR as HLG | None wrong |

The feeds in the earlier fix's table lose no more slots than it says.

**Cost.** The slot in which HDR is first stated is [a gap](feed-change-of-look-costs-a-slot.md), as in `57fe28e`.
With keyframes over 2.5 s apart, the first that a steady HDR feed leaves unstated ends HDR until the next, also as in `57fe28e`.

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix.

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne`
