# An upgrade from `01d3ce3` could not finish once a region was gone for good

**Found by** a model-run test of the control API and the operator's tools.

**How it showed.** `control import --yes` failed, so nothing could be changed and the region could not be removed.

**Cause.** The import reads every archive, for its takedowns and running notices, and nothing could give one up.

**Fix.** `control import --without REGION` does, as in `recover`. Only an operator can know that a region will not return.

**Tests.** `TestAnImportGoesOnWithoutARegionThatIsGivenUp`.
