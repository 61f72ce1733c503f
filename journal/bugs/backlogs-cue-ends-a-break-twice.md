# A cue that first came with a backlog ended a break twice, or left it without a tag

**Found by** a model's reading of the manual's limits.

**Cause.** After an outage, live slots are decided before older ones, but a proposal looked only at the slot before it.

**Fix.** It must also agree with the nearest later slot that is decided or voted on. A store sends that outcome ahead of its part, so a peer that was away has it too.
A return that live slots have missed is marked after them. A break that they have missed starts with live if it is still running, and otherwise ends where the backlog does.

**Measured.** With the only site that heard the cues returning last, 127 of 240 seeds had a broken break, and now 4 do. Those are [a race of its own](late-cue-races-a-vote.md).

**Cost.** One more message with each part of a backlog's lead track, while cues bear on it. Nothing waits.

**Tests.** `TestABacklogsBreaksAgreeWithTheLiveSlotsThatWereDecidedFirst` fails without the fix. `TestABreakEndsOnceThoughItsReturnComesWithABacklog` now gives the second store the live outcome, as its peer does.
