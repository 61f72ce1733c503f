# A channel on air that a recovery of the log had lost could not be created again

With its old start it was refused, since that had passed. With a new one it was accepted, and its stores halted it, since they had another timeline under that name.
Either way, they kept its copies for good.

**Cause.** The log kept nothing of a fork's channels, so it took the name for a new one.

**Fix.** When a fork is handed in, the log remembers the record of each channel that has begun and that the plan lacks. Creating the name again brings that channel back, with its
first voters, and is judged as a change to it. Putting it back with nobody asking would have merged a fork.

The archives' reach may pass the channel's end while it is lost. It would then be archived at once, and the stores would drop the only copies. So the record has the time of its return,
and the reach and the retention must pass that too.

A store that had no copy to keep used to drop such a channel, and its membership with it. It now keeps every channel that has begun and that left its share across a recovery.

If the name is given to a new channel before any node has handed in the fork, the old one cannot come back. Stores that have both halt the new one, which then needs another name.
If the recovery lost its group too, only its recording can be put back. In both cases the stores keep what the archives lack.

**Tests.** `TestALostChannelThatIsCreatedAgainIsTheOneThatItsStoresHave`, `TestALostChannelThatHasEndedIsRecordedBeforeItIsArchived`,
`TestALostChannelKeepsItsVotersThoughNoCopyNeedsKeeping`
