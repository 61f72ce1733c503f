# A cluster whose stores were all rebuilt forgot its removed channels

**Found by** a model-run test of the operator's tools.

**How it showed.** A removed channel could not be put back, so its recordings, though whole, were not served. Its name was accepted for a new channel, which went live.
The archives refused to record that one, and `status` said so, but the stores could then never free it.

**Cause.** The list of removed channels is no part of the file's text. Only stores handed it on, and the copy of the file in `_archive/` lacked it.

**Fix.** The packager that copies the file to its archive adds its list to `_archive/removed.json`. `recover` joins every region's, and hands that to the stores.

**Wrong guesses.** To ask the packagers, which would do only if they kept their folders. To replace the note: a packager that starts empty after the loss would wipe it.

**Cost.** One more note, and one more request. The stores know nothing else of such a channel, so once it is put back it needs `recover` as the others did.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestRecoveryTakesTheArchivesCopyAndWhatNodesHaveBeyondIt`.
