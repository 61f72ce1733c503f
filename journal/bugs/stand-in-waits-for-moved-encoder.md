# A stand-in waited for an encoder that had turned to the new store

**Found by** the simulator, in one of 70,000 fresh seeds (4100003330): 38 slots were still open over two minutes after the last fault.

**Cause.** An encoder fell silent at its store without hanging up, and the site then moved to another store. The old one restarted, stood in,
and [remembered the encoder as cut off](restart-forgets-cut-off-encoder.md). The encoder spoke only to the new store, which said that it lacked the slots.
The stand-in still waited for each as long as the encoder might keep it. The seed passes on `794e05a`, and with that memory switched off.

**Fix.** The new store's `Lack` says whether it has the encoder's own word. If so, the stand-in stops waiting.
A bare `Lack` is not enough: a new store that has never heard the encoder sends one too, while the encoder may be cut off with the only copies.

**Cost.** One byte at the end of `Lack`. An older store does not send it or pass it on, and the stand-in then waits as before.

**Test.** `TestStandInsWaitForCutOffEncodersOnlyUntilTheyTellALateGroup` fails without the fix, as does the seed in `TestAStandInDoesNotWaitForAnEncoderThatHasMoved`. It was not run on real processes.
