# A double click put a slate or a break on air unconfirmed

**Found by** a model-run test of the console in Chromium.

**Cause.** The question could open with its button under the pointer, and only a repeated Enter was ignored.

**Fix.** A question takes no click for its first half second, and never the second click of a double click. That half second is its cost.

**Test.** `TestAControlRoomRunsAMatchInABrowser`
