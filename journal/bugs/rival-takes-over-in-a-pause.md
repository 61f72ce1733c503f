# A second sender took a UDP port over when both had paused

**Found by** `TestAChannelStaysOnAirWhateverItsHeadEndsDo/two-senders`, on saturated processors. The wrong programme aired at all three sites, after a gap.

**Cause.** The port went to whoever was heard first after half a second of its holder's silence. A pause of the network, or of a host at either end, silences both senders, and either may be heard first.
That the run had such a pause is inferred: nothing else lets a sender in while the first goes on.

**Fix.** A sender that has been seen beside the holder takes over only once it has itself been sending for half a second alone. Its datagrams are held meanwhile, so none is lost. A new sender is still taken at once.

**Not changed.** An SRT rival is hung up on, and its next call cannot be told from a restart of the first sender.

**Test.** `TestOneSenderOfAPortIsTakenAtATime`.
