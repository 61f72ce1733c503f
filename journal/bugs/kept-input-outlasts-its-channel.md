# Kept input outlasted retention and takedowns

**Found by** a model's reading of the manual. An encoder's files stayed for ever, even those of an event that had lost nothing. A takedown missed the files that other channels had of the same feed.

**Cause.** The files outlast their channel's place in the encoder's share of the plan, so the encoder no longer knew its retention, its holds or its feed.

**Fix.** An encoder that has files asks a member every 30 s what of them is unwanted. The answer comes from the catalog, so it goes by the same holds, notices and proven time as the archives, and there is none without a quorum.
Writing the retention beside the files was rejected, since a later hold or a longer retention would not reach them.

A takedown reaches the files of channels with the same key or address, but none that are under a hold or may yet air. It misses them if the key or the address has changed since.

**Cost.** One call every 30 s from each encoder that has files.

**Tests.** `TestKeptInputExpiresOnlyWhenNoRegionWantsItsTime`, `TestATakedownReachesTheKeptInputOfEveryChannelOfItsFeed` and `TestFilesGoWhenTheyExpireOrAnotherChannelOfTheirFeedIsTakenDown`.
On a cluster, the 21 files of a channel with a retention of one minute went after 70 s, and those of one with none stayed.
