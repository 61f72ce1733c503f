# A region with a short retention counted as one of two archives, so older slots were soon in one place

**Found by** a model's reading of the store's code.

**Cause.** Stores counted archives, and not how long they keep what they have.

**Fix.** One of the two must have the longest retention in the cluster file, and the other at least the second longest. A day or more counts as longest.
Otherwise one region that keeps a year, among three that keep a month, would stop live in any long outage, though it has a month to copy what it missed.

**Cost.** While a long-keeping region is down, short ones let the stores free nothing, [even when full](full-disk-trusts-short-archive.md).

**Test.** `TestAStoreFreesOnceTheTwoLongestRetentionsAreCovered`.
