# An upgrade from `01d3ce3` can leave a channel with one voter (open)

**Found by** a model, while fixing [the wider case](upgrade-leaves-first-voters-unsettled.md).

**How it shows.** A channel's start has passed, and two sites were still handing on its first membership at the upgrade. At both, a store has lost state or is left out of a forced import. The channel publishes nothing until `recover`.

**Cause.** Those stores may have voted, so the import names no voter for their sites. Naming another could let a site vote twice.

**Meanwhile.** Run `lockstep recover`.

**A fix** needs the import to do what `recover` does, which takes the operator's word that the missing stores are gone. It has not been tried.

**Test.** `TestAChannelStartsThoughAnImportCouldNotSettleTwoSites`
