# With no member running, a node kept its old share though its peers had a later one

A node that was away during a change, and came back while no member answered, missed the change until one did. A packager then served what had been taken down,
and lacked a new channel. Stores could pause at an added track, or end a match at its old end.

**Cause.** Only a node with no share at all asked other nodes.

**Fix.** A node whose share is not known to be current asks once a second for one of the same generation and a later revision. The stores and packagers of a group
have the same share, so they take each other's as it is, with its position. A member can then send changes from there, and can still tell a fork.
An encoder, or a node whose share is borrowed, lays the later shares over its own, and keeps the position of each group's so as never to go back.

A share of another generation is not taken. The node's own may be a fork, whose takedowns and holds only a member can save.

**Cost.** While the log has no quorum, one request a second from each node to each store and packager of its group. The answer is empty unless there is news.

**Tests.** `TestANodeThatMissedAChangeTakesItFromAPeerWhileNoMemberRuns`, `TestAShareThatWasBorrowedFromANodeThatIsBehindCatchesUpToo`,
`TestARunningEncoderAndAPackagerTakeWhatTheyMissedWithEveryMemberDead`
