# With one fed site, a forward jump of the source holds live media for the length of the jump (a limit)

**Found by** a model-run test of ingest. The source was 20 s behind the hosts, two sites' encoders died, and then the source was put right.
The slots after the jump were listed 21, 19, 18, ... s after their end. With two fed sites it was 2 s at most. Nothing is lost.

**Cause.** It is the cost of [unfed-sites-keep-a-peers-mistake](unfed-sites-keep-a-peers-mistake.md). Sites with no input follow a lone peer's jump only when the skipped slots are overdue by the old time.

**Why it stays.** No change was tried, since each one that was considered brings that loss back. A live window cannot pass the skipped slots until they are gaps, and a gap is final.
Until the encoder comes back for them, or fails to, nothing tells a corrected source from one encoder's mistake. A shorter wait would lose the slots of any mistake that outlasts it. So media wins.

**Why no fix can exist.** Take two runs in which the only fed site's time jumps ahead by J. In the first the source was put right. In the second it is a mistake that ends after four segments, and the encoder then makes the skipped slots.
Every node has the same input in both until then. To be on time in the first, a manifest must list a slot from after the jump within three segments, so it does that in the second too. Promise 3 then keeps it from going back,
and viewers never see the skipped slots live, though a site has them whole. A [short window](../short-window.md) does not help, since it too moves the edge past them. One run or the other loses J, and here it is the one that loses no media.

**Why it is a limit.** A second model has checked this. The mistake may end at any time within J, so the whole wait is needed. A named run does not tell the two apart, since one run can do either, and a late copy is only for clips.
A jump in a [feed](../../docs/feeds.md) gets a new anchor, which continues the channel's time, so this is a limit of other channels. `status` did not say why live was late, and now names the jump.

**Test.** `TestLiveWaitsNoLongerThanTheJumpOfTheOnlyFedSitesSource` demands that live is on time, with all its media, three segments after J has passed.
