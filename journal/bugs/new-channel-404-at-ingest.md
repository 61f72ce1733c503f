# An upload to a channel whose file was still pending got 404, and the store showed as degraded

**Found by** a model-run test of the operator's tools. An encoder can have a file before its store has it in force.

**Cause.** Reads of copies answered 503 for an unknown name while a file was pending or missed. Uploads had a fixed 404, which counts as the encoder's mistake.

**Fix.** Uploads go by the same rule, for channels and tracks, and such an answer is not counted as a refusal.

**Cost.** A mistyped address gets 503 too while a file is pending. The message still names it.

**Test.** `TestAnUnknownAddressIsAskedForAgainOnlyWhileAChangeMayHaveBeenMissed`.
