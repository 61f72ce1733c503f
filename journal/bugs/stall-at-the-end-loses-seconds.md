# A stall across a channel's end lost its last seconds

**Found by** a model tester. An uplink stalled from 4 s before the booked end until 4 s after, and 118 to 238 pictures that then arrived were in no clip.

**Cause.** The source's time runs on while a feed is silent, so the encoder released the input 3 s after the end. A feed that came back and stayed late would also have been put off to slots past the end.

**Fix.** The input is held while a stall from before the end is open, for up to 25 s. A feed that gets late within that time of the end keeps its anchor, and live falls behind with it.

**Cost.** A feed that stops just before its end without hanging up holds its input for that long. A following channel still takes the port.

**Tests.** `TestAStallAcrossTheEndLosesNoPicture`, and `TestAFeedThatStopsBeforeTheEndIsNotAwaitedForLong` for the bound.
