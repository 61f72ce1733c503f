# An ended channel's playlists listed deleted recordings while an archive was slow or silent

**Found by** a model-run test of the archive, in two runs of two each way.

**How it showed.** A channel had ended and expired in every region, and its playlists answered 200:

- with buckets that take 40 ms a read, once the retention was made longer or a hold added. Every segment answered 410.
- after a restart, while a region that was new to the cluster file was not up yet. Every segment answered 503. This came with [an earlier fix](gone-while-kept-abroad.md).

**Cause.** A packager asks the archives which of an ended channel's last spans are deleted. It read them one after another, within 500 ms in all, and kept nothing of an answer that was cut short. What it did not know counted as kept.

**Fix.** The spans are read at once, and have 3 s. One that a region has marked as expired, that none has shown and that one is silent on is doubted, and a manifest over it answers 503.
If this region's archive cannot give its mark, another's does.

**Not chosen.** Doubting every span when no archive answers would refuse a channel that has only just ended, which the stores still serve. [A later fix](new-archive-lists-deleted.md) does so, and asks the stores.

**Cost.** While a region hangs, a request for an expired channel's manifest may wait 3 s. If the only region that keeps an ended channel is down, that channel's last windows answer 503 as a playlist, unless [the stores still have them](ended-channel-doubted-though-served.md).

**Test.** `TestAnEndedChannelListsNothingDeletedWhileArchivesAreSlowOrSilent`, `TestViewersAreNotToldThatAnExpiredSpanIsKeptWhileArchivesAreSlowOrSilent`.
