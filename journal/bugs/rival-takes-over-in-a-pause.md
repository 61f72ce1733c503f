# A second sender can take an SRT feed over when both have paused (open)

**Found by** `TestAChannelStaysOnAirWhateverItsHeadEndsDo/two-senders`, on saturated processors. The wrong programme aired at all three sites, after a gap.

**Cause.** The port went to whoever was heard first after half a second of its holder's silence. A pause of the network, or of a host at either end, silences both senders, and either may be heard first.
That the run had such a pause is inferred: nothing else lets a sender in while the first goes on.

**Fix,** for UDP. A sender that has been seen beside the holder takes over only once it has itself been sending for half a second alone. Its datagrams are held meanwhile, so none is lost. A new sender is still taken at once.

**What is left.** An SRT rival is hung up on, and its next call passes for a restart of the first sender. So its bytes enter the feed if that one pauses for half a second. Remembering the rival's host has not been tried.

**Tests.** `TestOneSenderOfAPortIsTakenAtATime`. `TestAnSRTRivalThatCallsAgainInAPauseIsNotPassedOn` is marked.
