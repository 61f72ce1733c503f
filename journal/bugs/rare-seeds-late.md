# A simulated run now and then passes three segments, for a reason that is not known (open)

**Found by** the simulator, in about one of 3,000 fresh seeds in the latest sweep. A sweep's run ends at its first late slot. The marked seeds are played on: their lateness must be over within 8 s, and the rest of the run is judged. When that bound was set, two were late, for 0.5 s and 6.1 s.

**Traced.** Of the first four seeds, one was [a question that was not relayed](question-not-relayed-to-deaf-store.md). Three had stores with little to spare, [after a pause](busy-stores-come-back-late.md) or [with a site down](busy-stores-late-after-site-loss.md).

**Left.** No fix has been tried for these.

| Seed | What is known |
|---|---|
| 3200001502 | After a crash loop, a store whose encoder makes no statements and has no input did not say "no copy". It now passes, which may only be other dice. |
| 2003400206279 | After an outage of all stores, one site is paused, and a gap in the subtitles comes 5 s after the return. |
| 3400046316 | A channel is added during an outage of days, while a site's store changes. Its old slots are still open 80 s after the last fault, waiting for a site that has no voter for them. |
| 3400026994, 3500051142 | Both play stores that come back with little to spare. Offers leave half a second to 2.7 s after their copies are complete, and the slot is still being fetched when it is due. |
| 3400031102 | Reads at one site fail for 16 s, with 154 channels, and then a second site loses its votes. Fetches from the first still fail 7 s after its reads work again. Probably its suspect copies are tried again too slowly. |
| 3400052992 | A gap waits for a site in a crash loop, and the slot after it is decided first. A viewer's request waits for that gap for over the second that this scene allows. |
| 3500009276 | Two sites have short copies, and give up on a third, which is starved, only 4.6 s later. That gap is the first edge of a short window. |
| 3500035935 | The only copy is corrupt. Its peers first fetch it 2.1 s after its offer, and then fail in turn, so the gap is voted 5 s after all stores' starvation ends. |
| 1003400102868 | The only copy is at a store that is starved twice more, and is fetched 2 s after its offer. |
| 1003400108955 | Not traced. It now passes, which may only be other dice. |
| 7200004966 | A new store has the only copies, and their init segment. Not traced. |
| 4100024894 | Stores come back under load, and one is sick. All three have the slot, but two offers leave over 2 s after their copies are complete. 2 s after the leader's vote, neither peer has fetched its copy. |
| 4100037606, 77301910 | Stores come back with little to spare, and each step of a vote takes a second or more. In the second, offers leave 2 to 5 s after their copies are complete. |
| 4100069789 | The only complete copy is on a slow disk, and is offered 1.8 s late. The first fetch fails after 1 s, and the ballot has only begun when the slot is due. |
| 1004100007836 | Under load, with half-second segments and a store down since the start. Both others say "no copy" at 2 s, but one gives up on the third site only at 7 s, and the other has not by 8 s. |
| 1007100002271 | After a day's outage, the third store comes back empty and is paused. The other two say "no copy" of the old slots of a short window, and have not given up on it 4 s later. |
| 8844643 | The source jumps back by 10 s and then 19 s, and eight slots are decided as skipped. The edge stands still while the source passes through them again. Nothing is undecided. |
| 4100045430 | All stores return, and the third goes into a crash loop. Its peers decide the newer gaps, but still wait for it on the window's oldest slots, so there is no first edge after 5 s. |
| 5100003327, 5100005579, 2005100001618, 2005100005778 | Not traced. Each fails at the same moment on `57fe28e`. |
| 7100011253, 7100017332, 7100017760 | Not traced. They were found after [one gap rule](../one-gap-rule.md) gave every seed a new course, so the seeds above them may no longer show what their rows say. |
| 7100021876 | A channel ends just after a day's outage. One store then says "no copy" of one old slot in each segment's time, as if its source were 84 s behind, so older slots are still open 83 s after the last fault. Why is not known. |

Of the seeds from 4100024894 to 4100045430, all but the last fail at the same moment on `794e05a`. There 4100045430 rolls other faults. It still fails with the newer waits for encoders and for room switched off.

A later sweep, and 2,700 seeds that each played one hard scene or fault, had these.

| Cause | Seeds |
|---|---|
| [A gap's ballot was outbid on a long link](gap-ballot-outbid-on-a-long-link.md), which is fixed. | 2007400039944 |
| After a pause, a site with slow reads has the only copies of the first window. It delivers about one a second, or its peers are overloaded and so blame nobody. To be on time they would have to give up copies that may be coming. | 1007400019962, and 1008810000059 with the scene "stores come back, and one is sick" |
| Subtitles beside a gap are not said to be missing until the deadline. A store restarts just then, the next dies as the ballot begins, and the first may not vote yet. | 2008810000010 with the scene "stores restart in quick turns" |
| [Stores come back with little to spare.](busy-stores-come-back-late.md) | 2008820000474, and 8810000095 and 8810000140 with that scene |

**Test.** `TestTheSeedsThatASweepFoundLateAreOnTime` plays those seeds. Four keep a mark.

Of 74,000 seeds on `d820a84`, these were late and are not traced: 9100002736, 9100005654, 9100029309, 9100030422, 9100038530, 9100038828 and 9100058926.

Just before `7824d94a`, only 4100037606 and 3500051142 of the test's seeds were late, and both have stores with little to spare. The others may pass only by other dice.
6,200 fresh seeds had no late slot outside a recovery's hold, which is too few to show a change from one in 10,000.

After the work on routes and overload, 14 of 91,000 seeds were late, which is one in 6,500. None is traced. The first four all have encoders that are dead or wrongly set up:
11000000903, 11000002443, 261000001719, 262000001373, 261000011650, 2012000006582, 16000000671, 16000008001, 266000011717, 268000021218, 516000007188, 516000007845, 1018000003951 and 2017000016583.
In 261000011895, on `81bdceff`, one site was down and the others had no copy. One gave up on the third at once, but the other had not after three segments. The slot that ended then was rightly marked as paused, so its "needless" DASH Period was this lateness. That seed now passes, which may only be other dice.

Seed 273000000532 was late among 3,000 fresh ones, both just before and after the third site began to hedge. It is not traced.

Seed 770019444 was [a restart that was taken for a stall](restart-taken-for-a-stall.md), which is fixed.
In 516000007845, all stores return from an outage with a window of 3, and the third is paused 2.8 s later, before it has said what it has. The window for which time wins counts from that loss, so
[its oldest slots wait for that site](windows-far-end-given-up.md). The first edge then needs a newer gap, whose deadline comes just after the 5 s.
Counting the window from the meeting put that seed on time, and was undone: it gave up a slot that only the third site had, which `TestASlotThatLeftTheWindowBeforeItsOnlyHolderWentWaitsForIt` forbids.

Seeds 7773262 and 10799303634 were late in a later sweep, and are not traced. The first now passes, which may only be other dice. In the second, busy stores are working off a backlog, and a vote leaves 0.9 s after its fetch began. The slot is decided 5 ms before it is due, and reaches the packager too late.

Of 13,500 later seeds, 36000001226 and 1036000002478 were late. Both play [stores that come back with little to spare](busy-stores-come-back-late.md).

Seed 10799303634 has since been late first for a viewer, and not at the edge. Its mark allows either, with the same bound. It plays [stores that come back with little to spare](busy-stores-come-back-late.md), so the mark names that bug, and [one cause is fixed](own-copy-awaited-past-the-deadline.md). Seed 1250042000116 is late for a viewer, and is not traced.

Seeds 1007700011053 and 7700000452 are still working off the backlog of a recovery's hold when the judge's time is up. In the first, the slot's second vote had just been cast. The second has yet to free a file.

Twelve of the thirteen marked seeds had stopped being late, so their marks proved nothing. They must now be on time, and of those only 516000007845 is marked. Of 6,000 fresh seeds, 9100002086 and 9100002254 were late, both before and after the change to silent encoders. Neither is traced.

In [30,450 seeds on `9b6c3242`](../everything-run-again.md#the-simulator), most of the late ones had [one cause](slot-before-the-window-holds-up-live.md). These ten did not.

| Seeds | What is known |
|---|---|
| 1250740000566, 250730003790, 3250740005646, 750740001662, 750740001746 | [Busy stores](busy-stores-come-back-late.md) come back from a pause or an outage. |
| 1250740001631 | It is still working off the backlog of a recovery's hold, at an even pace, when the judge's time is up. |
| 1250740001694, and 740000632 with a tiebreaker | After a pause, a starved third site has the only copy of a slot that the first window needs. It is fetched just too late. |
| 1000730006024 | After a pause, two sites offer different copies of a slot. Its route turns to the third site as receiver, which has missed the file that starts the track and so fetches nothing. The two wait 2 s for it before they hold a ballot. The seed has since taken another course, and must now be on time. The cause is not fixed. |
| 2250740004628 | After power cuts, the only copy of a short window's first edge looks damaged. The pair waits for a better one until 4.75 s after the slot's end, which is about 5 s after they met. |

These are from later sweeps. No fix was tried. The first is marked, as is the row above. `TestAFileOfCorruptLateCopiesIsFreedInTime` marks the last. 750007200390 and 1250760002674 now take another course and pass, which proves nothing.

| Seed | What is known |
|---|---|
| 250760000694 | In a slot that a short window leaves out, one site had the primary input and two the backup. A site votes on the lead track only once it holds that input's other tracks, and those are put off until the window is agreed. So each waits for the other. Fetching them would also cost every pause in which one site was on the backup. |
| 750007200390 | [Busy stores](busy-stores-come-back-late.md) come back from a pause. One has a copy, and a second fetches it only 2.4 s after its offer. |
| 250940000598, 250940000066, 1250940000030, 1250930000292 | The first has [busy stores](busy-stores-come-back-late.md). In the next two a site returns with nothing under load, and in the last, disks fill. None is traced. The middle two took this course with [a fix to the first slot](first-slot-airs-a-worse-copy.md), and fail alike if its wait is kept to a channel's start. Of 400 seeds of their scene, with evidence, three were late without that fix and two with it. |
| 1250760002674 | It is not late, but has a needless DASH Period. A busy store that has just started marks its offer as following a pause, 1.5 s after its peers decided the slot that it lacks. Under overload a peer follows such a mark, to save a ballot. |
| 1000760003013 | It is not late, but a store still has a media file 84 s after the last fault. The file's other six copies are corrupt, and the store counts six late copies of gaps, which it keeps until they are safe. It costs only room. Whether the file goes later was not checked. |
