# `--can-stop` allows a second site to stop if an ended match is only at the stores that took it over

**Found by** a model-run test of drains, with the archives down. An ended match's three stores were drained and stopped, and one of their successors died. `--can-stop` then allowed another site, which left the match at one.
Nothing was lost: the match played, and the last holder's site was refused.

**Cause.** An ended channel's sites are weighed only if one of its voters answers that something is not archived.

**Fix.** An ended channel's sites are also weighed while the stores' statements show a segment that some site's stop would leave in one place.

**Test.** `TestASiteIsNeededForAMatchThatOnlyHeirsHave`.
