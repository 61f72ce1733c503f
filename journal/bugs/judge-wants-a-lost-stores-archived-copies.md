# After a store was lost, the judge called archived segments unsaved

**Found by** `TestALostStoreIsReplacedBeforeAnotherSiteFallsSilent`, now and then. With `cluster.archive_span=2` and `watch.reread=1`, `mending.yaml` had 18 such slots.

**How it showed.** A segment was at the lost store and at one other. The stores did not copy it again, and the last reading demanded two sites for as long as `retention`.

**Which side was wrong.** Promise 2 asks for two sites when a segment is listed, and its limit is about copies that are lost "before it is archived". The manual says that a new store copies whatever is not archived yet.
So the question was whether the stores can take a slot for archived that is one failure from being lost. We read the code for that.

- A store leaves a slot uncopied only below the marks of two regions, or of the only one. Its own peer keeps the other copy until it has proof of the same.
- A mark stops at the first slot that its archive wants and has not verified. A hole in a span stops it too. It passes what retention has deleted, what nobody has and the archive does not owe, and what is below the stores' low watermark, which rose on such marks.
- If an archive is replaced, its mark is void, and the stores look again for what to copy.

Such a segment is thus in three places, or two with one region. That is one more than it has once `retention` has passed.

**Fix.** The drill tells its observers which stores it destroys, and when. For a slot from before then, on a channel of that store, an archive stands in for that site.
The judge must first have read the viewers' bytes from two archives with different ids, or from the only region's. The other holder must still show its copy. The cluster's word counts for nothing in this.

In a run by hand, three of the four archives lost the channel's folder over and over from the store's loss on. The judge called 35 slots unsaved.

**Not chosen.** Letting two archives pass any segment, which would also pass a store that drops copies early. Copying archived segments again, which after a host's loss would move up to ten minutes of all its channels for a fourth copy.

**Tests.** `TestTheArchivesHaveWhatIsNotCopiedAgainAfterAStoreIsLost` on real processes. `TestASegmentOfALostStoreMustBeReadFromTwoArchives` has the cases that must still fail, and `TestALostStoreExcusesOnlyItsOwnSiteChannelsAndPast` the bounds of the excuse.
