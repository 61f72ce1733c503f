# With no quorum, a restarted encoder could lack the channels that mending gave it

**Found by** reading, when [a wider case](encoder-starts-without-mended-channels.md) was fixed.

**Cause.** An encoder that starts with no quorum borrows the plan from stores and packagers. Once it has heard a group, it asks that group again only if it belongs to it or has one of its channels.
If the first nodes to answer have missed the mending, it has none, so it does not hear a node that starts later and knows better.

**Harm.** Its site cuts none of those channels until the control log is back. The other two sites carry them, but a slot that both of those lose becomes a gap.
Limit 12 does not cover this, since it says that channels go on.

**Fix.** It asks each store and packager until that one has said that it has nothing later. Whatever a node learns afterwards comes from another that is asked too.

**Cost.** One question to each node when the quorum is lost, and one a second to each that is down. Asking every group all the time was not built, since every encoder would poll every node.

**Test.** `TestAnEncoderThatFirstHearsANodeThatIsBehindGetsItsChannelsOfThatGroupWithNoQuorum`
