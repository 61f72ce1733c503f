# One site's stall could end a healthy push, or stop fetching it for good

**Found by** a model's review of the design. Neither was seen on a cluster.

**Cause.** A notice's age counted as the sender's silence. So a site that had stalled for a second, while a second sender had the key, ended the push on air, and the other sites ended the second.
Each site also preferred whichever push it had on air, so they could never come to agree. And if the choice went to another push and back within 200 ms, the fetch was cancelled and none was started.

**Fix.** Old notices are silence only once their gateway's connection has failed. A gateway ends no push for a silence that it has not seen. It tells when each push last came back from one, and every site prefers the push that has gone on unbroken for longest.
A push that is chosen again is fetched from where it was.

**Cost.** If a gateway freezes and its sender is at another within 3 s, the new push waits for the rest of those. Its start is still in the gateway's log.

**Tests.** `TestOldNoticesAreSilenceOnlyOnceTheirGatewayHasFailed`, `TestAGatewayEndsNoPushForASilenceThatItHasNotSeen`, `TestOnePushOfAKeyIsOnAir` and `TestAPushThatIsChosenAgainIsFetchedFromWhereItWas`.
