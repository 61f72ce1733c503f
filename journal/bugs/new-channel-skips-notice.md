# A channel that starts while a region is away does not get the region's notice (open)

**Found by** a model-run test of the archive, in two runs of two.

**How it shows.** One region alone keeps for ever, and is down. One file shortens its retention by mistake and adds a channel, and is changed back after a minute.
The old channel is whole. The stores have freed the new one's first 40 s, which answer 410 for good.

**Cause.** A store keeps [each region's term](shorter-retention-skips-notice.md) by channel, and begins a new channel's from the cluster file.

**Tried.** No fix has been built. A new channel could begin from the terms of the others.

**Test.** `TestAChannelThatStartsWhileARegionIsAwayGetsItsNotice`.
