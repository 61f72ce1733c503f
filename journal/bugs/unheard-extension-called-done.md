# The API answered "done" to an extension that no store had heard of, and the match ended at its old end

**Found by** a model, on real processes. A group was down while its match was extended. It then ran while no node that knew of the extension did.

**How it showed.** The scheduler had a 200. The match went off air at its old end, and `GET` and the history went on showing the new one.

**Cause.** The API answered once the log had the change, but a channel's voters decide its end, and they never wait for the log.

**Fix.** After the commit, the member asks the channel's stores. A store vouches for the new end if its saved plan has it and it has not sealed. An end needs two voters' wishes, and a wish counts only
beside a promise, so two sites that vouch rule out the old end. A site vouches only if the stores to which the channel is yet to move do too.

| The stores say | The answer |
|---|---|
| Two sites vouch | 200 |
| Less than that, for 4.5 s | 503, and the plan keeps the new end |
| An earlier end is decided | 409, and the plan gets that end |

A repeat asks again, with or without an idempotency key. The log's leader also asks every 2 s about channels that are past a former end, so the plan and the history come right with no repeat.

**Wrong guess.** At first any plan with a late enough end counted. But a store that had heard of no end at all could vouch, take the earlier end next, and miss the extension. So a store also names its plan's edition.

**Not chosen.** Waiting only near the end would leave the answer false for a group that stays out of reach for hours. Reviving the match would take back an end that packagers have already published.

**Cost.** An extension takes as long as its stores need to follow the log, and one more round trip. It cannot be confirmed while two of the channel's sites are down.

**Limits.** Stores that hear from nobody still end the match, since they cannot tell that from no extension. An `apply` that changes something else is [a bug of its own](edited-file-hides-an-unheard-extension.md).

**Tests.** `TestAnExtensionIsDoneOnlyOnceTwoSitesHaveTakenIt`, `TestAnExtensionThatCameTooLateIsRefusedAndThePlanSaysSo`, `TestAnExtensionWaitsForTheStoresThatAChannelMovesTo`
and `TestAStoreVouchesForItsPlansEndOnlyWhileItHasNotSealed`. `TestAnExtensionThatNoStoreHearsOfIsNotCalledDone` has real processes.
