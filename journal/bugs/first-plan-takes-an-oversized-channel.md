# A new cluster takes a channel whose segments no store would take (open)

**Found by** a model, in reading what [an earlier fix](oversized-channel-accepted.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A cluster is formatted from a file that was not validated. A track's segments would pass 64 MiB, so stores refuse its uploads.

**Cause.** Sizes are checked in `validate` and in changes, and a first plan is no change.

**Not tried.** Checking in `format`. That also formats a store for a running cluster, whose encoders may send less than its file says, and it cannot tell the two apart.

**Test.** `TestAFirstPlanWhoseSegmentsNoStoreWouldTakeIsRefused` is marked.
