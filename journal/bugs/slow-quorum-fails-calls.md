# API calls get 503 while the control log's quorum needs a slow disk (open)

**Found by** a model, as what [stand-ins](../slow-control-disk.md#what-stays) left.

**Cause.** A member answers after two writes, of the entry and of its commit. With syncs of 1.4 s that is 5.6 s, and a call has 4.5. No member can stand in if two disks are slow, or one is slow and a member is away.
The change may still be made, as the answer says. A call that extends a channel or changes the nodes can also get 503 just as one disk turns slow.

**Not tried.** One write for both. Detecting forks rests on the record of commits, so a member may not answer ahead of it.

**Test.** `TestABookingIsMadeThoughEveryMembersDiskIsSlow` is marked.
