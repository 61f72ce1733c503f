# A late cue that reaches the stores as they vote can leave its break without a tag, or end it twice (open)

**Found by** the simulator, in 3 of 400 seeds made for it, after [a backlog was made to agree with live slots](backlogs-cue-ends-a-break-twice.md).

**Cause.** Slots are decided side by side. Two stores may have offered one without the cue, and not yet seen each other's offer, when either offers the next with it. The seeds fit that, but were not traced message by message.

**Tried.** Taking a slot for fixed once two offers match cured 3 of 7 such seeds in another scene. Taking a store's own offer for fixed was reasoned through, and rejected: a store that ran alone has offered its whole backlog, and would shut out every cue that its peer brings.
Deciding slots one after another would close the race, but live would then wait for the backlog, against promise 5.

**Test.** `TestABreakWhoseCueComesWithABacklogStartsAndEndsOnce` is marked only for seed 1000000003003, where two slots at most may disagree with the one before. Its other seeds are strict.
When last run, `-cue-seeds 400` showed it in three more: 1000000001011, 1000000001029 and 1000000001043.
