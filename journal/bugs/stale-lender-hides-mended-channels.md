# With no quorum, a restarted encoder can lack the channels that mending gave it (open)

**Found by** reading, when [a wider case](encoder-starts-without-mended-channels.md) was fixed.

**Cause.** An encoder that starts with no quorum borrows the plan from stores and packagers. Once it has heard a group, it asks that group again only if it belongs to it or has one of its channels.
If the first nodes to answer have missed the mending, it has none, so it does not hear a node that starts later and knows better.

**Harm.** Its site cuts none of those channels until the control log is back. The other two sites carry them, but a slot that both of those lose becomes a gap.
Limit 12 does not cover this, since it says that channels go on.

**Not fixed.** Asking every group all the time would have each encoder poll every store and packager while there is no quorum. Restart the encoder once the group's nodes are up, or bring a member back.

**Test.** `TestAnEncoderThatFirstHearsANodeThatIsBehindGetsItsChannelsOfThatGroupWithNoQuorum`
