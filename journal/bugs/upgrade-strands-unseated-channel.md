# A channel whose stores were being replaced before its start stayed off air after an upgrade

A model-run test upgraded while each site replaced its store. A channel that began meanwhile was never published, and the new stores
said that they had lost their disks.

**Cause.** The first release admits a store only by both peers' word, so two new stores waited for each other. The upgrade took a
store without a seat for one that may have voted and forgotten, which also needs both peers.

**Fix.** A store that has never forgotten anything, and has no vote or outcome of the channel, founds it as it would a new one: the
seat is handed on from the site's old store. Until something is decided, an upgraded store does not claim to know the other founders,
which would stop the handing on.

**Cost.** None measured.

**Test.** `TestAChannelThatVersionOneCouldNotMembershipStartsAfterAnUpgrade`
