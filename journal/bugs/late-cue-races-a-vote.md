# A late cue that reaches the stores as they vote can leave its break without a tag, or end it twice (open)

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

**Test.** `TestABreakWhoseCueComesWithABacklogStartsAndEndsOnce` is marked only for seed 1000000003003, where two slots at most may disagree with the one before. Its other seeds are strict.
When last run, `-cue-seeds 400` showed it in three more: 1000000001011, 1000000001029 and 1000000001043.
