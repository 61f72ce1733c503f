# Nodes took half a cluster file, and then refused the whole

A model-run test of the operator's tools found it, with a copy that stalled for a second. An ended match answered 404 for good, and the new channel
never started.

**Cause.** The first half of a list of channels is a valid file, and a channel that had been removed could never come back.

**Fix.** A node waits while the kernel says that the file is open for writing. It is not always told, and a copy may break off, so a list of removed
channels also travels with the file, and one can be put back as it was. The list also refuses an old name for a new channel, which stores used to
halt.

**Wrong guesses.** inotify would tell any user of a writer, but a user has only 128 instances, which a cluster on one machine would use up.

**Cost.** Up to 10,000 entries in `cluster-file.json`. A node that runs neither as root nor as the file's owner may follow the half until the rest
comes.

**Test.** `TestARemovedChannelComesBackOnlyAsItsStoresKnowIt`. [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestANodeNamesAnEditOfItsOwnFileAndNeverObeysIt` and `TestAHostsFileIsNotReadUntilItsWriterHasFinished`.
