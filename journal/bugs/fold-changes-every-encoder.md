# Folding a move, or adding encoders, made gaps at all three sites at once

**Found by** a model-run test of the operator's tools, with groups as `lockstep init` writes them. A move made no gap, and its fold made one of 1 to 6 slots on every folded channel. Adding an encoder at each site in one file made 5 s of gaps.

**Cause.** A channel's encoders follow from its `group` and the file's lists, with no time. Each lets go or takes over as it reads the file, in mid-slot, and nothing kept all three sites from doing so together.

**Fix.** A change must leave a running channel one of its encoders. A fold could then never be made, so the key `encoders` names the group that goes on cutting the channel, and `place` writes it.

**Not chosen.** Having encoders follow the move, site by site. A feed is sent to one host's address, so its encoder must not change unless the operator says so.

**Cost.** Encoders are added or replaced in three steps. A file that is copied to the hosts by hand, and changes only encoders, is checked only by `validate --running`.

**Tests.** `TestARunningChannelKeepsAnEncoderThroughAnyChange` and `TestAProposalIsEvenAcceptedAndKeepsComments` fail without the fix. On real processes both of the tester's files are refused, and the fold with `encoders` makes no gap.
