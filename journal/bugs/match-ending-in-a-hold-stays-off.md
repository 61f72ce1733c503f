# A match that ends during a recovery's hold stays off until the absent store returns (open)

**Found by** a model-run test on real processes.

**How it shows.** One store was down, and another lost its disk and recovered. Lasting channels were back 134 s after the loss. Two matches that had ended by then answered 503 until the first store returned.
[The wider hold](unrecorded-lead-narrows-the-hold.md) makes this likelier: before it, both aired. `recover --without` also ends the hold.

**Cause.** Live returns when its window has passed the held slots, and the last window of such a match never does.

**Not chosen,** and neither was built:

- To decide those slots. The absent store [may know other outcomes](hold-keeps-live-off-a-window.md).
- To narrow the hold again. Slots could then be decided twice, which is worse.

**Test.** `TestAMatchThatEndsDuringAHoldIsDecided` is marked. The match must be decided within 10 s of the return of that store and its encoder.
