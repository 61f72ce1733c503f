# An outside encoder whose connections are closed is taken for dead, so its slots become gaps (open)

**Found by** a model, in [the fix for Lockstep's own encoder](closed-cut-taken-for-death.md). In the simulator, all three encoders' connections are closed and refused for 20 s. Eight of ten slots become gaps, though the encoders keep them.
What they send afterwards is kept as [late copies](../late-copies.md), which reach no playlist.

**Cause.** A proxy or a firewall that closes connections looks like the encoder's death. Only Lockstep's encoder answers the probe that tells the two apart.

**Why it is open.** That entry shows that the gap cannot be avoided if every path to the encoder is cut. Here another may be open, but the store knows none.

**Not built.** An address in the cluster file at which the store can ask after an outside encoder's run. No fix has been tried.

**Test.** `TestOutsideEncodersWhoseConnectionsAreClosedLeaveNoGap` is marked. It fails all the same if a slot is lost that is over two segments from the cut.
