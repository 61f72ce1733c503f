# A slot that only a site on trial has is lost, though its pictures were in place (open)

**Found by** a model's second reading of [the fix that brought trials](own-encoding-airs-before-it-is-compared.md), which caused it.

**How it shows.** One site gets its own encoding, 1.6 s behind the others, and those lose packets in the first four slots. On real processes it had filled three of them rightly, and now they are gaps.
Its store confirms those copies and drops them, so clips lack them too.

**Cause.** Until its pictures have been compared, nothing tells a slow site from one that is out of place. That happens once for each address, and lasts for as long as the pictures stand still or the input stands by.

**Not tried.** Live cannot wait for the verdict, but the store could keep the copies aside, and offer them as late copies once the site is borne out. The fix stays, since wrong pictures are worse than a gap.

**Test.** `TestASiteThatWasPlacedOnTrustFillsNoSlotUntilItsPicturesAreBorneOut` is marked for the slots of a trial. The last slot must be filled.
