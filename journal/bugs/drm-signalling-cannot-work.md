# A made-up FairPlay IV, a nested element and a header for the wrong cipher were published

**Found by** a model-run test of CPIX files.

**Cause.** Signalling was checked only for its form.

**Fix.** The IV comes from the document, a whole element is unwrapped, and the rest is refused.

**Cost.** None. No real DRM has tried it.

**Test.** `TestSignallingWorksOrIsRefused`.
