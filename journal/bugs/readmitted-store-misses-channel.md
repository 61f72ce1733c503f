# A store that had once lost its disk could not vote on a channel that started while it was stopped

A model-run test of the core found it. With another site down, the channel stayed off air.

**Cause.** The store did not know when it had last been up to date, so an earlier life might have voted on any channel that had begun.

**Fix.** It keeps that time on disk, and founds a channel that starts after it.

**Cost.** One field in the votes log.

**Test.** `TestAStoreThatWasAdmittedLongAgoFoundsAChannelThatStartedWhileItWasStopped`
