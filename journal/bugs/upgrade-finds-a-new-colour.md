# During an upgrade from `c35a30af`, nodes disagree on the colour of some HEVC tracks

**Found by** a model that read every change to what manifests are made from. It was not seen on a cluster.

**Cause.** `c35a30af` finds no colour in an SPS that states sub-layers' levels or long-term references, and this release does. If an outside encoder sends such an SPS and no `colr` box, the two read one init segment as SDR and as HDR.
So a new packager added `VIDEO-RANGE` to slots that an old one listed without. A new store added the box to the canonical init segment. By reading, an old store would then have refused its own encoder as a change of format.

**Fix.** Parsing notes that `c35a30af` misses the colour. Stores add the box only once the gate is open, and packagers list such a colour only from the box. Reading the SPS as before would have kept those tracks listed as SDR for good.

**Cost.** Such a track starts a Period when the gate opens, and its earlier recordings stay listed as SDR.

**Tests.** `TestAColourThatTheLastReleaseMissesIsStatedOnlyOnceTheGateOpens`, whose digest `c35a30af` computed, and `TestAColourThatTheLastReleaseMissesIsListedOnlyFromItsBox`.
