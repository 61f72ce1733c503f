# An upload got 200 though some of its slots had been dropped

**Found by** a model-run test of ingest. Two more forms were found by reading.

**Causes.** A stream forgot its refusal at each new slot. A store that had missed a later `end` confirmed slots beyond the old one, and kept nothing. An encoder minutes behind was told that slots long since listed as gaps were not needed.

**Fix.** A refusal stands until the answer, and one that a resend may cure goes first. Past an end that is not decided the answer is 503. A slot that has been a gap for longer than `max_source_skew` gets 400, and a stream goes on past it.

**Cost.** A long stream that lost one slot now ends with an error. `TestStreamOutlivesAFailingDisk` had demanded the 200.

**Tests.** `TestARequestIsNotConfirmedIfAnyOfItsSlotsWasDropped`, `TestAnUploadPastTheEndIsConfirmedOnlyOnceTheEndIsDecided`, `TestAnUploadIsWantedThoughItsSlotHasLongBeenAGap`.
