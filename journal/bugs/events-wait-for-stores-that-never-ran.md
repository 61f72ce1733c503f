# After `grow`, events did not start, and others lost their first seconds

**Found by** a model tester, on real processes.

**How it showed.** Between `grow` and the new stores' start, two of four events stayed "waiting" while their venue pushed. An event that the change did not touch began 9 s after its push.

**Cause.** A waiting event's first slot is 12 hours ahead, so the plan gave it the new stores, and its start needed their word. Each refusal waited 1.5 s.
The other events' starts were then worked out from how long ago their push had come, as measured before those waits.

**Fix.** A store that has never run cannot have voted, and will never hear of the booking as it was, since its start changes the topology on which the change depends. So a changed booking begins
with the stores before it in the line, and asks only those. A start goes by the time at which the push came.

**Cost.** None. A start that is refused for another reason still delays others by seconds, though it no longer cuts them.

**Tests.** `TestAnEventStartsOnTheStoresThatRunThoughTheirSuccessorsHaveYetTo` and `TestAnEventStartsWhenItsPushCameHoweverLongOthersHoldThatUp`.
