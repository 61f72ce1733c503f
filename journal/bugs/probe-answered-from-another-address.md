# An encoder that listened on all addresses answered probes from the wrong one, and was taken for dead

**Found by** a model-run test of [probes](closed-cut-taken-for-death.md). The only fed encoder listened on `0.0.0.0`, and its `address` was its host's second. A proxy closed its connections for 10 s, and four segments became gaps.

**Cause.** The kernel gave each answer the host's first address as its source. The store's socket is connected to the encoder's `address`, and dropped it.

**Fix.** The encoder asks the kernel to which address each datagram was sent, and answers from that one.

**Not chosen.** A store that takes answers from any address. A firewall on the way would still drop them, and only a connected socket hears a host refuse a dead encoder's probe.

**Cost.** On such a socket, each datagram comes with up to two more control messages. Their time was not measured.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestEveryKindOfSilenceGivesTheSameManifests`.
