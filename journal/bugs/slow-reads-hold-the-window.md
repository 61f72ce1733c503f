# A site whose reads were slow, but did not fail, kept a healthy pair late after an outage

**Found by** the simulator, in seed 1250000100118, once a change had given it another course.

**Cause.** A fetch fails after 1 s, and late slots then pass that site over. This one answered in 900 ms. Slots that it was to send queued for 5 s, while both peers had copies of their own.

**Fix.** Late slots also pass over a peer whose last three fetches each took over 600 ms, and three times as long as the other peer's. That never counts towards giving a slot up.

With every seed playing that scene, 4 of 600 were late before, and 1 of 900 after. In that one the slow site had the only copy.

**Cost.** For 4 s after such a fetch, a backlog is spread over fewer links.

**Test.** That seed, in `TestAFaultDoesNotSplitAMixedSlot`.
