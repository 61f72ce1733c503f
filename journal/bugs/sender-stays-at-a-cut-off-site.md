# A push stays at a site that is cut off from the others (open)

**Found by** the author of pushes, by reading. If the venue still reaches that site, its sender sees nothing wrong. The other two sites have no input, so the channel is off air until the link returns or someone restarts the sender.

**Cause.** A gateway keeps a push for as long as any encoder wants it, and its own site's does.

**Not fixed.** Hanging up when no other site fetches would be wrong while only their encoders are down, since the push is then on air. The encoder would have to tell the gateway that its store reaches neither other site.
Even that looks the same as two sites being down, when refusing the sender would lose input that is now kept. Hanging up once costs only a reconnect, but a sender with one name for all sites may come back to the same one.

**Test.** `TestASenderIsSentAwayFromASiteThatIsCutOff` has only the gateway. No partition of a running cluster has been tried.
