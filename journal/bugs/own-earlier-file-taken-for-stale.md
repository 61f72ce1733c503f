# A host that was put back on its own earlier cluster file lost its folder with its disk

**Found by** a model's reading of the list of replaced files. It was not shown on real processes.

**How it showed.** A store's host had a file with its own `data`, was given another, and went back to the first. On a new, empty disk the store took that file for stale, and ran in the folder that the other hosts' file names.

**Cause.** A store listed every file that it had left as replaced, and its peers copied the list. They could not know that it had gone back.

**Fix.** Only a file that two sites have had is listed.

**Cost.** A file that changes only addresses, folders or tuning, and is itself replaced before the stores have next asked each other, is not listed. Entries that are already listed stay.
A stale copy that has been edited still passes for a host's own: nothing in a file says which one it was made from.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven`.
