# Three sites with their own encodings replaced each other's anchors without end

**Found by** a model-run test of feeds, with no fault. Each site got its own encoding with the same timestamps, 1.2 or 1.6 s after the one before.
The anchor changed about once a segment. Viewers got gaps, and pictures that jumped to and fro.

**Cause.** [An earlier fix](sites-duel-over-anchors.md) has a site join an anchor by the marks that it shares, and these share none. The two sites that an anchor did not fit asked for another, which fitted only one of them.

**Fix.** Two sites that are near an anchor which places the third replace it only if one anchor would do for both: their timing is within a second, or they share marks. Otherwise each is placed on trust, and stands its trial.

**Cost.** Until those trials end, one site alone is on air.

**Test.** `TestSitesWithTheirOwnEncodingsAndDelaysSettleOnOneAnchor` counts 42 decisions without the fix, and 1 with it.

**Trust has since been replaced.** [A site whose own encoding is over a second from the others gets no anchor](../one-input-at-a-time.md#own-encodings), unless the plan declares its delay.
