# Some late copies are dropped once `retention` has passed (open)

**Found by** the model that made stores [remember their gaps](absent-store-drops-confirmed-copies.md).

**How it shows.** An outside encoder that resends a gap's segment after the retention gets 400. So does Lockstep's own, once the channel's end is that old too.
A store that returns after 512 later runs of gaps on a track drops its copies, and `status` reports that. Clips keep the gaps.

**Cause.** So old an upload may be from a slow clock, and an ended channel may be archived at any moment.

**Not tried.** Judging such uploads [by their pace](slow-clock-fills-gaps-in-clips.md), as is done within the retention.

**Test.** `TestAnOutsideEncoderFillsAGapThatIsPastTheRetention` is marked. The upload must be refused if it is not kept.
