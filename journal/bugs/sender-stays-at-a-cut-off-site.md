# A sender that comes back to a cut-off site stays there, off air (open)

**Found by** the author of pushes, by reading. If the venue still reached that site, its sender saw nothing wrong. The other two sites had no input, so the channel was off air until the link returned.

**Cause.** A gateway kept a push for as long as any encoder wanted it, and its own site's did.

**Fix.** The store tells its encoder that it reaches neither other voter, and the encoder tells the gateways. A gateway hangs up once no other site has asked for the key for 4 s of that.
Neither fact is enough alone. With only the other encoders down, or only this store cut off, the push is on air.

**What is left.** A site cannot tell being cut off from the other two being down, nor whether a sender has another address. If it has none, refusing it would lose input that is kept and recorded later.
So the gateway hangs up once, and keeps a push that begins while it is cut off. That costs such a sender its reconnect, and leaves one that comes back to the same site off air.
With one name for all sites, as the manual advises, that is a likely choice. A fix needs the channel to say that its sender has other addresses.

**Tests.** `TestASenderIsSentAwayOnlyFromASiteThatIsCutOff`, and `TestASenderIsSentAwayFromASiteThatIsCutOff`, which freezes the other two sites of a cluster.

`TestASenderThatComesBackToACutOffSiteIsSentOnToAnother` is marked.
