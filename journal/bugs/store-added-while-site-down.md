# Adding a store while a site was down took channels off air

A model-run fault test of the first release found it.

**Cause.** The old store gave up its seat on the file's word, and the new one needed both other sites.

**Fix.** The old store votes until it and one peer have seated the new one. See [benches.md](../benches.md).

**Cost.** Not measured.

**Test.** `TestTheOldOwnerVotesUntilALateStoreComesWhileASiteIsDown`
