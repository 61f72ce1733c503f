# An event loses the start of a push that comes while the control log has no leader (open)

**Found by** a model that read the manual's limits, and saw that this one can be avoided.

**Cause.** With `start_with_push`, only the leader can start the channel, and nothing reads the push before that. A gateway keeps 4 s of packets, so [the start reaches back](../events-that-run-themselves.md#starting-with-a-push) at most 3 s.
An election, or a time with no quorum, that lasts longer costs the difference, less up to a segment.

**Why it is open.** Live viewers cannot get those seconds in time, but the recording could. Encoders would have to keep a waiting event's push on disk, and make its first slots as late copies.

**Test.** `TestAnEventStartsWithAPushThatCameWhileNoMemberLed` is marked.
