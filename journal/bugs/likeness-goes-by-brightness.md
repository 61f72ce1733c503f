# A site with other sound, or with other pictures that are as bright, airs while the programme is blank (open)

**Found by** a model's check of the manual's limits.

**Cause.** Whether a site has the others' programme is judged by eight mean brightnesses, and sound has no such measure. So a site with the wrong commentary is outvoted in every slot,
and yet wins one in which the programme is silent. `status` names the site beforehand, and `distrust` keeps it off air.

For the same reason, a site whose sound alone is another encoding, as on a radio channel, is reported as bad input for as long as that lasts.

**Considered.** Evidence could carry how loudness and brightness change through the slot, which two encodings share and two programmes do not. It has not been tried.

**Test.** `TestASiteWithOtherSoundStaysOffAirInASilence` is marked.
