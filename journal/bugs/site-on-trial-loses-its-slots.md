# A slot that only a site on trial had was lost, though its pictures were in place

**Found by** a model's second reading of [the fix that brought trials](own-encoding-airs-before-it-is-compared.md), which caused it.

**How it shows.** One site gets its own encoding, 1.6 s behind the others, and those lose packets in the first four slots. On real processes it had filled three of them rightly, and now they are gaps.
Its store confirms those copies and drops them, so clips lack them too.

**Cause.** Until its pictures have been compared, nothing tells a slow site from one that is out of place. That happens once for each address, and lasts for as long as the pictures stand still or the input stands by.

**Fix.** There are no trials. [A site whose own encoding is over a second from the others gets no anchor](../one-input-at-a-time.md#own-encodings), unless the plan declares its delay. It then makes no copy to confirm, and `status` says what to declare. One that is declared is used from its first slot.

**Test.** `TestAnOwnEncodingThatIsFarFromTheOthersIsPlacedOnlyWhileItsDelayIsDeclared`.
