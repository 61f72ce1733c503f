# After `recover`, ended matches answered 503, and a new encoder replaced `init.mp4`

A model-run fault test of the first release found it.

**Cause.** `recover` asked only what running nodes remembered.

**Fix.** It asks the archives how far each channel came and where it ended, and packagers list ended channels from them. See
[changes-of-plan.md](../changes-of-plan.md).

**Cost.** Not measured.

**Test.** `TestAnArchiveTellsARecoveryHowFarItCameAndKeepsItsFirstInit`, `TestAnEndedChannelComesBackAfterEveryStoreLostItsDisk`
