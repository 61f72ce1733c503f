# A channel that was created while a site was silent was given a dead encoder at another

**Found by** a model-run test, which saw one avoidable gap. A unit test then showed the placement.

**Cause.** Placement avoided dead stores, and left dead encoders to mending. Mending did nothing while a site was away, so the channel had one encoder.

**Fix.** Placement avoids unwell encoders too. A dead encoder is also replaced while another site is away, since that takes no vote and interrupts nothing.

**Tests.** `TestANewChannelIsNotGivenADeadEncoder` and `TestWhatCountsAsAFailure`.
