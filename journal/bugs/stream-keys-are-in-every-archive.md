# Stream keys are in every archive, in the clear (open)

**Found by** a model, in reading [how pushes work](../one-push.md).

**Cause.** A stream key is part of the plan, and each archive keeps the control log's image and a cluster file for `recover`. Whoever can read a bucket can therefore push to its channels, and takes one over once its sender has been silent for a second.

**Not tried.** Encrypting the keys in the plan.

**Test.** `TestTheImageThatArchivesKeepHasNoStreamKeyInTheClear` is marked. It reads the snapshot of which the image is made.
