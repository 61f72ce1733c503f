# A new cluster took a channel whose segments no store would take

**Found by** a model, in reading what [an earlier fix](oversized-channel-accepted.md) left, and shown in a test.

**How it showed.** A cluster is formatted from a file that was not validated. A track's segments would pass 64 MiB, so stores refuse its uploads.

**Cause.** Sizes were checked in `validate` and in changes, and a first plan is no change.

**Fix.** `format` refuses such a file for a control member, before it writes anything. A plan that is imported or recovered is still spared.

**Cost.** `format` cannot tell a new cluster from a running one. To add a member to a cluster that already has such a channel, give it a copy of the file without that channel, as the error says. The running plan stands either way.

**Test.** `TestAFirstPlanWhoseSegmentsNoStoreWouldTakeIsRefused`
