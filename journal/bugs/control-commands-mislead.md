# A new channel made a store degraded, and some commands misled or stalled on the control log

**Found by** a model that worked as a scheduler and an operator, on real processes.

| What was seen | Cause | Fix | Test |
|---|---|---|---|
| Creating a channel made a store `degraded` for a minute | Its encoder heard of the channel first, and one upload was refused | A refusal is not listed once the plan has its address | `TestChannelIsAddedWithoutARestart` |
| With the first member paused, every command took 5 s | The client waited out the handshake | A member that has not connected in a second is tried last | `TestAMemberThatIsSlowToConnectIsTriedLast` |
| Revoking a node's name answered 201, and shut nothing out | Only users' certificates are checked | It is refused, with what to do instead | The API's test of revocations |
| For an archived channel, `status --channel` said that no site answers, and `where` gave ingest URLs | Both took it for an active one | They say that it is archived | Checked by hand |
