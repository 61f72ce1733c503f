# A node that restarted took a file that it had refused, and slots got two outcomes

A model-run fault test of the first release found it.

**Cause.** A node checked nothing at its start.

**Fix.** It keeps what it has accepted, and a new store checks its file against the one in force. See [changes-of-plan.md](../changes-of-plan.md).

**Cost.** A file in each data folder.

**Test.** `TestAStoreWithNoFromDoesNotStartAndARestartDoesNotAcceptIt`. [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestANodeNamesAnEditOfItsOwnFileAndNeverObeysIt`.
