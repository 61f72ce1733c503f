# Commands gave wrong exit codes and causes, and some ignored `LOCKSTEP_CONFIG`

**Found by** a model-run match day and a model-run test of the API.

**Cause.** The parser of flags had its own exit code, 80. An unknown channel was a plain error that also blamed the quorum. A revoked user's refused handshake passed for a member that did not answer,
and a store counted it as a refused upload, which degraded its site. `format` and the nodes lacked the variable. The API's clips dropped a parameter that could not be read.

**Fix.** They exit with 2, 4 and 5, and the quorum is blamed only if there is none. The store only logs a revoked user. All commands take the variable, and such a parameter gets 400.

**Cost.** A script that tested for 80 must test for 2.

**Tests.** `TestACredentialThatMembersRefuseIsNoLostQuorum`, `TestEveryCommandSaysThatAChannelDoesNotExist`, `TestNodesAndFormatTakeTheirFileFromTheEnvironment`,
`TestTheAPIsCommandsTellAConflictFromAMistake`, `TestOnlyAnAdminKeepsLessAndARevokedUserIsShutOut`, `TestAParameterThatCannotBeReadIsNotDropped`
