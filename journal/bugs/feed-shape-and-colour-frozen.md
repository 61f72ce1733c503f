# A feed's new aspect ratio or colour was ignored until ffmpeg restarted

A model-run test of feeds found it on real processes. After a change from 4:3 to 16:9, or from SDR to HLG, each site kept what its ffmpeg had started with. Pictures were squeezed or wrongly
tagged for up to 12 hours, and flipped with the site that was chosen once one had restarted.

**Cause.** ffmpeg writes shape and colour once, into the init segment, and the encoder read neither from the feed.

**Fix.** As for [a new sampling](feed-new-sampling-ruined.md), a second ffmpeg takes over at the next slot, with its own init segment. A segment states one shape and one colour, so the
video of a slot that has two is given up. Its sound is kept. A run can now hand over a slot that it owes and has not begun, or a change just at a slot's start would cost that slot.

**What failed.** Bars round the new pictures would save that slot, and worked on 5.1. The newest ffmpeg gives every frame the stream's first pixel shape, so its filters cannot tell.

**Cost.** One video slot at every site for each such change, or none if it falls on a slot's start and the feed is not MPEG-2.

**See also** [that slot](feed-change-of-look-costs-a-slot.md), [HLG that only SEI states](feed-hlg-in-sei-not-followed.md) and [the recipe](recipe-keeps-first-look.md).

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix.

**Test.** `TestAChangeOfVideoFormatIsFollowed`
