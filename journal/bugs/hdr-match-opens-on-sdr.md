# An HDR match that opens on SDR bars airs and is recorded as SDR (open)

**Found by** a model's [second reading](../refusing-at-ingest.md#a-second-reading), which called it a limit. A later review of the limits did not.

**Cause.** A track that declares no `colour` keeps the one that its feed opens with, since players cannot cross a change. So one booking means either of two things. `lockstep status --channel` says that HDR is being converted.

**Tried.** Always BT.709 turned HDR channels that were already booked into SDR, and was undone. New bookings could be made to declare a colour, while those that exist keep theirs. That is not built.

**Test.** `TestAnHDRMatchThatOpensOnSDRBarsAirsAsOneThatDoesNot` is marked.
