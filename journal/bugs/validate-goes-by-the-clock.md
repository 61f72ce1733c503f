# With an early source, `validate --running` passed a change that `apply` refused

**Found by** a model's rerun of an earlier case, with a source 37 s ahead.

**Cause.** The API had come to judge by [the channel's own time](../channels-own-time.md), which no file has.

**Fix.** `validate --running` asks the nodes for it. With no credential, or no node that answers, it takes the sources to be on time.

**Cost.** It now calls the nodes, and waits for those that are silent.

**Test.** `TestValidateJudgesAChangeByTheChannelsOwnTime`.
