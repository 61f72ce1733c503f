# A longer retention copied spans, and left their late copies to expire

**Found by** a model-run test of freeing and expiry, on real processes.

**How it showed.** A region was made to keep for ever. The other then expired its late copies, and a clip that had been whole had gaps. `status` said OK meanwhile.

**Cause.** Late copies were compared only every 30 spans, a silent region was passed over, and catching up took no account of them.

**Fix.** They are compared as soon as the region wants more, and again after a span if a region was silent. Until then the region has not caught up, and `status` says that it is refilling.

**Cost.** A region does not finish catching up while another is down, and lists its late copies each span meanwhile.

**Test.** `TestALongerRetentionCopiesLateCopiesBeforeTheRegionHasCaughtUp`
