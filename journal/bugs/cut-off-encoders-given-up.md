# Encoders that were all cut off from their stores for over a minute lost the whole outage, though they still had it

**Found by** a model-run test with links that held their bytes. A cut of 45 s left no gap. One of 70 s left 34 on each channel, and one of 90 s left 44. With only the wait made longer, a model-run record of clients' requests found 66 gaps in 67 slots after 135 s of dropped packets.

**Cause.** A store gave up an encoder that was silent with its connection open after a minute. The encoder keeps its segments for three. The store also closes a silent connection itself after two minutes, and took that for the encoder's death.

**Fix.** The store waits three minutes, and only a close by the encoder ends the wait sooner. The store's own timeouts and its kernel's do not.

**What failed.** The longer wait alone moved the loss from 60 s to 120 s. Its test drove only the core, and the cut that was rerun lasted 90 s. A longer idle timeout was not tried: TCP's keep-alive would end the connection at 150 s.

**What it left.** [A longer cut](long-cut-loses-all.md), which is fixed, and [one that closes the connections](closed-cut-taken-for-death.md), which leaves gaps and late copies.

**Cost.** If two or three sites' encoders vanish without a word and no other is on time, publishing pauses for three minutes, not one, before gaps or the slate are listed.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestEveryKindOfSilenceGivesTheSameManifests`.
