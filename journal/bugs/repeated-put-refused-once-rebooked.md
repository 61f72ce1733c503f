# A `PUT` of a channel's own keys got 409 once it was `rebooked`

**Found by** a model-run test of the plan, as a lead, and shown in a test.

**Cause.** Leaving `rebooked` out keeps it, but a `PUT` with no `If-Match` compared the keys before that was filled in.

**Fix.** It is filled in first. Another count still gets 409.

**Cost.** None.

**Test.** `TestARebookedChannelsKeysMayBeRepeatedWithoutTheCount`
