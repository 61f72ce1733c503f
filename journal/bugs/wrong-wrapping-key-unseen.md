# Status missed a packager's wrong wrapping key until the match started

**Found by** a model-run test of content protection.

**Cause.** The check needed a live record.

**Fix.** Status compares every node's key id with the stores'.

**Cost.** None.

**Test.** `TestAWrongWrappingKeyShowsWithNoProtectedChannelOnAir`.
