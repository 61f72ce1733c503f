# `recover` can decide a listed slot again if every node that knew it is out of reach (open)

The first release's manual, which a model wrote, had it among its limits.

**Cause.** A slot is saved at two sites. When both have lost it or cannot be reached, and no packager or archive in reach has it, nothing says that it
was ever decided.

**Fix.** In part: `recover` asks every store, packager and archive in reach, and says which did not answer. The rest has no fix but to wait, which is
what the command exists to end. A store that comes back with the other outcome halts the channel.

**Cost.** None.

**Test.** `TestARecoveryDecidesNothingAgainThatAStoreOutOfReachKnows`
