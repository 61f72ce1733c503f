# An empty store dropped the address and folder of its own file for those of the file in force

A model-run test of the fix for [store-runs-on-two-folders](store-runs-on-two-folders.md) found it. A spare tried to bind the dead host's address
at every start, and a host with a folder of its own used the other hosts' path.

**Cause.** That fix took any shared file before the store opened, as if an own file that differs were always stale.

**Fix.** The host decides. The folder that a store has run in wins, and then one that exists. The own file's port wins if that file is the later one, or the other port
cannot be bound. A store that keeps its own file gives it the number in force, so it does not fetch the other for its next start.

**Cost.** A spare whose file also has another plan does not start until that is applied. It caused [rebuilt-store-keeps-stale-file](rebuilt-store-keeps-stale-file.md).

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven`.
