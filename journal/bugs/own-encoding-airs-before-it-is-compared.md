# A site's own encoding with wrong timestamps can fill a slot before its pictures are compared (open)

**Found by** the model that [had such a site refused](own-encoding-stamped-wrong-from-the-start.md).

**Cause.** Pictures are compared only in slots that the site has made and offered. That takes some slots of moving pictures, at three sites. Until then its copy airs if the others lack the slot.
The verdict is not saved, so a restart of the site's store or encoder opens that time again.

**Not fixed.** Withholding the copies until then would make gaps of a site that is merely slow, for as long as a third site is away. Comparing before any slot is made needs a decoder that runs with no anchor, and was not tried.

**Test.** `TestASiteWithItsOwnEncodingAndTimestampsFromTheStartMakesNothingOnceItsPicturesAreCompared` is marked. It fails if over 8 slots are out of place.
