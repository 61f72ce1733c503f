# A second SRT sender was never turned away if the first kept stalling

A model-run test of [an earlier fix](srt-stalled-sender-ousts-replacement.md) stalled a sender for 0.8 s every 4 s, and let another, with other pictures, call within a stall.
It was heard in every later stall, and 14 of 14 slots were gaps. No release had this.

**Cause.** The 5 s for which the older caller had to send began again at each stall.

**Fix.** They are summed, for each caller that has taken over.

**Cost.** The rival is still heard in the stalls before that. A replaced sender that wakes for 5 s in all, and then ends, has had its replacement disconnected, which must call again.

**Test.** `TestARivalStaysUntilTheOlderCallerHasSpokenForFiveSecondsInAll`, which bounds the stay from both sides.
