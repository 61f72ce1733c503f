# A cluster file that was unreadable for a moment was never read again

A model-run test of hosts found it, with a `chmod` a second after the copy.

**Cause.** Only a change of the file's size, time or inode led to a read. And a failed read counted as new content, so an old file that came back
would have undone later changes.

**Fix.** A node tries again at every look until a read works, and a failure changes nothing that it has accepted.

**Cost.** None.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestANodeNamesAnEditOfItsOwnFileAndNeverObeysIt`.
