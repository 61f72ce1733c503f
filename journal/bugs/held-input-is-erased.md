# Input that came during a hold was erased, if its channel was ahead of the clock

**Found by** a model tester, on real processes. A push was 12 s late and caught up, so the last seconds before its booked end were [only in files](channel-that-is-ahead-ends-early.md). The whole match was held. Each encoder erased the last three of those files once the retention had passed.

**Cause.** [Files expire](kept-input-outlasts-its-channel.md) by their slots, and these lay after the end, and so after the hold.

**Fix.** A file also stays if it came during a hold. With the fix the same run kept every held file, and erased all those of a channel with no hold.

**Cost.** A few more files stay at a hold's edges. Against another channel's takedown, a hold still goes only by slots.

**Test.** `TestAFileThatCameDuringAHoldOutlastsItsSlots`.
