# A new archive failed for ever on a channel that had expired everywhere

**Found by** a model-run test of the archive.

**Cause.** It resumed at the channel's end, where there is no index. With that cured, it still copied the last index, which outlasts its objects, and reported a
hole.

**Fix.** It marks the channel as expired, on the word of all other regions.

**Cost.** None known; not measured.

**Test.** `TestANewArchiveIsHealthyOnAChannelThatHasExpiredEverywhere`.
