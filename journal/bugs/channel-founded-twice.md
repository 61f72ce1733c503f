# A channel that was removed before its start and added again could get two sets of voters

The model that wrote the benches reasoned it out. It was never seen.

**Cause.** The site's old store may have founded the channel, and one that replaced it meanwhile would take the channel for new.

**Fix.** Nodes remember removed channels, and refuse one with the same timeline if its stores have changed.

**Cost.** Such a channel needs another `start`.

**Test.** `TestARemovedChannelComesBackOnlyAsItsStoresKnowIt`
