# A late cue that reaches the stores as they vote can mark its break in pieces, or change a listed tag (open)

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

**What is left.** That a tag may be a segment or two out of place is a limit. Two faults are not, and stay open.

- The oldest segment of a live window has no segment before it, and so goes back to the tags that it was decided with. That changes a listed entry, against promise 3. The cure is for a packager to need one row more than it lists, which changes when every channel resumes after a pause.
- A break that one slot ends and the next goes on with is marked in pieces. The segment before cannot say that it ended earlier still, so curing that takes a fact that no outcome has yet.

**Tests.** `TestABreakWhoseCueComesWithABacklogStartsAndEndsOnce` renders each seed from its start and as every live window. `TestTagsPairUpThoughSlotsDisagree` has each way to disagree.
`TestASegmentKeepsItsTagsAsTheWindowSlides` and `TestABreakIsMarkedOnceThoughSlotsDisagree` are marked.
