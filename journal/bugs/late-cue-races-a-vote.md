# A late cue that reaches the stores as they vote can mark its break in pieces

**Found by** the simulator, in 3 of 400 seeds made for it, after [a backlog was made to agree with live slots](backlogs-cue-ends-a-break-twice.md).

**Cause.** Slots are decided side by side. Two stores may have offered one without the cue, and not yet seen each other's offer, when either offers the next with it. Four seeds were traced vote by vote. In three, stores voted for matching offers that they knew to be out of date. In the fourth, a ballot was bound to a vote from before the cue.

**Tried.** Taking a slot for fixed once two offers match cured 3 of 7 such seeds in another scene. Taking a store's own offer for fixed was reasoned through, and rejected: a store that ran alone has offered its whole backlog, and would shut out every cue that its peer brings.

Three more rules were built and run on the simulator, where 6 of 1,000 seeds had a broken break.

| Rule | Seeds with a broken break |
|---|---|
| No store is the first to vote for offers whose breaks it would no longer propose | 9 of 1,000 |
| That, and only votes fix a neighbour's breaks | 5 of 3,000 |
| Both, but only for a store's own offer | 11 of 2,000 |

The second was left out, since it changes when stores vote and does not close the race. No rule about the first vote can. One store may vote on a slot before the cue, while another votes on the next one after it.
If the third is then away, it may have joined either vote, so both must stand.
Deciding slots one after another would close the race, but live would then wait for the backlog, against promise 5.

**Partly fixed.** The race stays, and [playlists pair the tags](../breaks-from-neighbours.md) by the segment before. In 400 seeds, no playlist has a `CUE-OUT` or `CUE-IN` without its partner.

**Fixed: tags that changed.** The oldest segment of a live window had no segment before it, and went back to the tags that it was decided with.
A packager now [needs one segment more than it lists](../breaks-from-neighbours.md#the-lead-in).

**The limit.** A break that one slot ends and a later one goes on with is marked in pieces. Each piece has its `CUE-OUT` and `CUE-IN`. A playlist has a date range for only the first end that it lists, so the next appears when that one has slid out.

**Why no rendering can mark it once.** A break is running, and its early return reaches store C late. C has already offered live slot L with the break still running, as B has. It now offers the older slot n with the return, as A does.
A votes on n, and B votes on L, before either hears of the other's vote. L may be any distance after n.

1. In one run, C votes with A and with nobody else. Slot n is decided, and a region lists it with `CUE-IN`, as it must if the cue was simply on time. C's site and that region are then cut off.
2. In another, C votes with B and with nobody else. L is decided, as is its window, and a region lists it with `CUE-OUT-CONT`, as it must if no return ever came. C's site and that region are then cut off.

A, B and the other regions have had the same messages in both runs. They are two healthy sites, so they must go on (promise 5), and must keep whatever may have been listed (promise 3).
To mark the break once, they must drop L's tag in the first run, and n's in the second. They cannot tell which they are in, so both stand.

That holds however many rows a packager reads, and whatever an outcome carries, since both outcomes were fixed before their voters knew of the conflict.
It assumes that a store may offer an older slot with a cue that its offer of a later one lacks. Forbidding that is the rule about a store's own offers, above, which shuts out the cues of every backlog.
A second model checked this argument. It noted that the rule would drop a cue in these same runs, which is wrong too.

**Tests.** `TestABreakWhoseCueComesWithABacklogStartsAndEndsOnce` renders each seed from its start, and demands the same tags of every live window. `TestTagsPairUpThoughSlotsDisagree` has each way to disagree,
and `TestASegmentKeepsItsTagsAsTheWindowSlides` every run of five slots. `TestEveryPlaylistGivesASegmentTheSameCueTags` asks a packager's origin. `TestABreakIsMarkedOnceUnlessASlotEndsItAndALaterOneGoesOn` has the limit.
