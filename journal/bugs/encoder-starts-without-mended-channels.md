# An encoder that started with no quorum could lack the channels that mending had given it

**Found by** the model-made audit, as an avoidable gap after every node had been killed and started again.

**Cause.** With no quorum an encoder borrows the plan from the stores and packagers that answer, and later asks only the groups whose channels it knows that it has.
This one started before any node of the group whose lost encoder it had replaced. It never asked that group, so it cut none of those channels until the control log was back.

**Fix.** An encoder also asks each group that it has not yet heard.

If the first node to answer for a group has itself missed the mending, the encoder still waited for the log. That is [fixed too](stale-lender-hides-mended-channels.md).

**Test.** `TestAnEncoderThatStartsBeforeAnotherGroupGetsItsChannelsOfThatGroupWithNoQuorum`.
