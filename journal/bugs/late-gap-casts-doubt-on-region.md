# While a gap was late, healthy regions answered live manifests with "cannot confirm"

**Found by** a model-run record of viewers' requests, in 15 to 29 polls of a run. It took a round trip of 240 ms or longer segments, until [a longer wait for a gap](restarting-site-given-up.md) made it the rule.

**Cause.** A blocking reload that ran out of time marked the region as cut off, if its view was not fresh at that very moment. An edge that trails never is, since it gets no leases.
Other viewers then had 0.5 s, and the next question to the stores was up to a second away.

**Fix.** Such a reload casts doubt only if the stores' last word is over 1.5 s old.

**Cost.** With segments under a second, a region that is cut off may find that out only when a plain request has waited its two segments.

**Test.** `TestAReloadThatOutwaitsALateSlotCastsNoDoubtOnARegionThatIsAnswered` fails without the fix. The tester's case passes on real processes.
