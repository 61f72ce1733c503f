# One channel's 503s made the shipped nginx leave a healthy packager for every channel

A model-run test of the released build put a channel on air while viewers polled for it and the backup region was down. Another
channel then got 502 for 10 s. Reading the file showed the same for a blocking reload on segments of 10 s, which outlasts nginx's
timeout.

**Cause.** nginx counts each 503 and each timeout against the whole server. The packager also answered 503 at once between the end
of a channel's first slot and its listing.

**Fix.** The packager holds those requests. The nginx file sends a request that was refused to a second upstream, with its own
count and a longer timeout. It also sends `Prefer: wait=8`, and a packager answers 503 by then, so only one that has stopped times
out.

**Wrong guesses.** `max_fails=0` everywhere is simpler, but every request would then wait 9 s for a packager that is paused. At
first a cut-off packager held each request for its usual 0.5 s, and a model-run test found viewers of half-second parts 8 s behind
for as long as the cut lasted.

**Cost.** The servers are listed twice. While a region is cut off, each request still goes there first, and waits for the next
sweep, 20 ms.

**Test.** `TestOneChannelsRefusalsMoveNoOtherChannel`, `TestACacheThatSaysHowLongItWaitsIsAnsweredInTime`,
`TestAChannelThatGoesOnAirRefusesNobodyWith503`, `TestARegionThatHasProvedCutOffRefusesSuchACacheAtOnce`
