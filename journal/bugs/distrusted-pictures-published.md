# A distrusted site's pictures were published if its own store missed the file, and a drained site's though another had them

A model-run fault test of the first release found it.

**Cause.** Only the site's own store applied a distrust, and a drained site's copy waited for a better one no longer than any other.

**Fix.** Every voter applies a distrust, and a drained site's copy waits for one that may still come. See [changes-of-plan.md](../changes-of-plan.md).

That wait was at first only the sum of two route waits, about a second. A site that missed it once was ejected, and the drained site then sent the next slots too. A route now waits a segment for its sender
while only a drained site has a copy, and a ballot no longer prefers a drained site for being the route's receiver.

**Cost.** While a site is drained, a slot may be listed up to a segment later. A site that is ejected for a slow link or disk still gives way to a drained one.

**Test.** `TestDistrustedPicturesAreNeverPublished`, `TestADrainedSitesCopyWaitsForAnySitesThatIsOnItsWay`, `TestADrainedSiteIsChosenOnlyIfNoOtherHasACopyWithinASegment`
