# By default, an outside encoder whose connections are closed is taken for dead

**Found by** a model, in [the fix for Lockstep's own encoder](closed-cut-taken-for-death.md). In the simulator, all three encoders' connections are closed and refused for 20 s. Eight of ten slots became gaps, though the encoders kept them.

**Cause.** A proxy or a firewall that closes connections looks like the encoder's death. Only Lockstep's encoder answers the probe that tells the two apart, and an operator had no way to speak for another.

**A way round.** With `?silence=kept` in its address, an encoder that hangs up is waited for as one that has stalled. One that states nothing is still taken for dead. So is one whose store restarts during the cut.

**Not chosen.** An address at which the store asks after the encoder. No protocol for that is common to encoders, and the firewall that closed one path is likely to close the other.

**Cost.** If all such encoders really die, playlists wait up to 3 minutes before they list gaps.

**Closed** by [one key for silence](../silent-encoders.md), which replaces all that is said above of connections and addresses. A closed connection now means nothing. By default any silence gives gaps on time and late copies, and with `wait_for_encoder` none does.

**Test.** `TestEveryKindOfSilenceGivesTheSameManifests`.
