# With a site down and one encoder hung, a drop-out of the source froze live for 20 s

**Found by** a model-run test of ingest.

**Cause.** A hung encoder is passed over only if a peer's is on time. That was read from the peer's shun, and a site shuns itself for want of input too.

**Fix.** The shun says whether the site's encoder speaks on time. The worst lag is now 3.2 s.

**Cost.** One more byte in that message.

**Test.** `TestAHungEncoderHoldsUpNoGapWhenThePeersEncoderHasNoInput`.
