# On slow cores, the archive's system test waits for stores to free a channel that they have dropped

**Found by** a model that ran it on four busy cores. It failed in two runs of three.

**Cause.** Its last step wants each store to report a low watermark past the channel's first slots. If the channel had become archived by then, the stores listed it no more. The product did nothing wrong.

**Fix.** A store that lacks the channel passes only if the API says that it is archived. A run that waited for that stage first passed. It costs nothing.

**Test.** `TestEveryArchiveEndsWholeAndEqualToWhatWasListedLive`.
