# An operator could remove an admin's hold from a booking

**Found by** a model-run test of roles.

**Cause.** Channels that had not started were exempt.

**Fix.** The check holds in every stage, and across deleting and booking again.

**Cost.** An operator cannot cancel a held booking.

**Test.** `TestEveryChangingCallChecksItsRoleInEveryStage`.
