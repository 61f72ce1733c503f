# Sites replaced each other's anchors without end if their delays changed at a jump

**Found by** a model's sweep of `test/anchorsim`, in 1 storm of 200. A head end that comes back over paths with other delays then showed it in 2 stories of 4. The voters decided several anchors a second, and slots were lost or made at one site.

**Cause.** A site joined a new anchor only if that fitted its remembered delay. Two that it did not fit asked for another, which fitted one of them, and so on.

**Fix.** Each site says which series of anchors places it. A site that has had the same pictures with the same timestamps joins that series, whatever its delay.

**Cost.** Seven bytes more for each input in a voter's message.

**Test.** `TestSitesAgreeOnOneAnchorThoughTheirDelaysChangeAtAJump`.
