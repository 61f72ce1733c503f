# A channel that started while a region was away did not get the region's notice

**Found by** a model-run test of the archive, in two runs of two.

**How it showed.** One region alone keeps for ever, and is down. One file shortens its retention by mistake and adds a channel, and is changed back after a minute.
The old channel is whole. The stores have freed the new one's first 40 s, which answer 410 for good.

**Cause.** A store keeps [each region's term](shorter-retention-skips-notice.md) by channel, and began a new channel's from the cluster file.

**Fix.** A new channel begins from the lowest term that the store has for the region on the channels that go by the region's retention. It falls with the region's first report.
The highest would not do: one channel that nobody reports on any more would hold back every later one.

A store with no other such channel was [mended later](new-store-skips-notice.md).

**Cost.** During a notice, the stores keep a new channel until that region has reported on it.

**Test.** `TestANewStoreWaitsForARegionThatIsDownOnlyWhileItsNoticeRuns`.
