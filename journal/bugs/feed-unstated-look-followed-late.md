# A feed that started or stopped stating its look had a slot or two in the old one

**Found by** a model, as the cost of [keeping such slots](feed-unstated-look-costs-slots.md).

**How it shows.** The rest of the slot in which a feed goes from HLG or full range to no stated colour, or from none to a stated SDR colour, is published in the old look. It used to be a gap.
If HDR ends that way at a slot's start, the whole slot is SDR marked as HDR. `57fe28e` had that one right.
HDR lasts to the second keyframe that states no colour if they are at most 2.5 s apart, and then to the end of that slot. A feed that often leaves its look out keeps the last statement for up to 10 s.

An encoder that starts on an HLG feed's unstated keyframe publishes SDR if the next is a slot or more away, as `57fe28e` does. In a model-run test, a channel that opened so at its only site
then lost 11 slots of 11, in three runs of three, since the store refused HLG until the window was all gaps.

**Cause.** One keyframe that states nothing may be a change or an omission, and the slot is due before the next keyframe tells which.

**Tried.** Taking it for a change, which lost a slot at every omission, or turned an HDR track to SDR and back. That is worse, and comes more often.

**Fix.** The missing fact was what the channel is meant to be. The encoder [converts to the declared format](../converting-feeds.md), and takes what a keyframe leaves unstated to be that. It remembers nothing, so it is never late.
Pictures that differ from their track and do not say so are shown as if they did not differ. The manual says that.

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne`
