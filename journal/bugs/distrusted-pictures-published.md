# A distrusted site's pictures were published if its own store missed the file, and a drained site's though another had them

A model-run fault test of the first release found it.

**Cause.** Only the site's own store applied a distrust, and a drained site's copy waited for a better one no longer than any other.

**Fix.** Every voter applies a distrust, and a drained site's copy waits for one that may still come. See [changes-of-plan.md](../changes-of-plan.md).

**Cost.** Not measured.

**Test.** `TestDistrustedPicturesAreNeverPublished`, `TestADrainedSitesCopyWaitsForAnySitesThatIsOnItsWay`
