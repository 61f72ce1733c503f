# A site with a thin link stalled a healthy pair for up to 20 s when its store restarted

**Found by** a model-run test of the fix in [slow-fetch-becomes-gap](slow-fetch-becomes-gap.md), which caused it. Only that site had copies, and its links carried a quarter of the bitrate.

**Cause.** A crossing copy was waited for with no limit if any live peer had been met after the slot began, though the other two had been together all along.

**Fix.** The limit holds at a site that has been in touch with any voting peer since the slot began.

**Cost.** Such a slot is a gap if its copy has not crossed 5 s after its end, as promise 5 says.

**Test.** `TestASlowSiteThatComesBackHoldsNoHealthyPairUp`.
