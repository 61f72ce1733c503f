# What a channel aired after its planned end cannot be taken down

**Found by** a model, on real processes. A group was down while one of its channels was extended and another was ended early. It then ran while no node that knew of those changes did.

**How it shows.** The stores ended the first channel at its old end, and the second 11 s after its new one. Every packager played both as decided, but the plan kept its own ends.
`archive list` left out those 11 s, and a takedown is cut off at the planned end. `status` said `ended` and `OK` of the channel that the plan still had on air.

**Cause.** The log never learns the end that the stores decided.

**Fix.** Before a channel is archived, and before a takedown once its planned end has passed, the member asks its stores. If they ended it later, the cluster writes that end into the plan, and the history shows it.
`status` names an end that differs from the plan's, and shows the channel as `off-air` while the plan has it running.

**Left.** Stores that hear of an extension from nobody end the match at its old end, for good. They cannot tell that from no extension, and waiting for the log would put it on the media path. The API [no longer calls such an extension done](unheard-extension-called-done.md).

**Tests.** `TestATakedownCoversWhatAiredAfterThePlannedEnd`, `TestAChannelIsArchivedWithTheEndThatItsStoresDecided` and `TestEachTroubleIsNamed`.
