# The test of a member with a slow disk failed when the machine's own disk was slow

**Found by** a run of all unit tests beside a dozen clusters. `TestAMemberWithASlowDiskAnswersByAStandIn` got 503, from a stand-in that had no leader and lacked a change.

**Cause.** The two members that the test calls sound wrote to the machine's disk. Thirty runs on starved processors passed. With 300 ms added to those members' writes, four of four got 503, and with 200 ms none did.
So the failure is very probably [the open bug of a quorum that needs a slow disk](slow-quorum-fails-calls.md). The members' logs were not kept, and the added delay failed the first call where the real run failed the second.

**Fix.** The test's members keep their files in memory, so only the disk that it slows is slow. Its assertions are unchanged.
