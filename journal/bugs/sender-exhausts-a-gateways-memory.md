# One sender could exhaust an encoder's memory

**Found by** a model's review of the design. It was not seen on a cluster.

**Cause.** A push was limited by the bytes that it sent. Each keyframe with no parameter sets is given them, and each byte of junk made a packet for every stream, so a few bytes could make megabytes.

**Fix.** A sender is charged for the larger of what it sends and what that makes. A run of losses is told once, and the pictures that wait for their turn are bounded in bytes.

**Cost.** None for a sender within 60 Mbit/s.

**Test.** `TestASenderIsChargedForTheBytesThatItMakes`.
