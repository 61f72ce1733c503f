# An SRT sender that asked for more latency lost its end

**Found by** a model tester. With 4 s of latency, the last 2.8 s of a push were not recorded, though they had arrived.

**Cause.** gosrt drops what it holds when a connection ends. The proxy delayed a push's shutdown packet by a fixed second, but the handshake takes the larger of the two ends' latencies.
It did not delay that of any other feed, and with over 5 s of latency the idle timeout lost as much.

**Fix.** The proxy reads the latency from the handshake, for listeners and callers alike. It holds a shutdown until the last packet is due, and keeps a silent connection alive for as long.

**Cost.** A feed that Lockstep calls is called again later after its sender closes: by its latency and 0.2 s.

**Test.** `TestGosrtKeepsAConnectionUntilItHasGivenAllItHolds`.
