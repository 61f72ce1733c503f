# `--can-stop` allows a second site to stop if an ended match is only at the stores that took it over (open)

**Found by** a model-run test of drains, with the archives down. An ended match's three stores were drained and stopped, and one of their successors died. `--can-stop` then allowed another site, which left the match at one.
Nothing was lost: the match played, and the last holder's site was refused.

**Cause.** An ended channel's sites are weighed only if one of its voters answers that something is not archived.

**Not tried.** No fix has been tried.

**Test.** `TestASiteIsNeededForAMatchThatOnlyHeirsHave` is marked. It fails if the last holder may be stopped.
