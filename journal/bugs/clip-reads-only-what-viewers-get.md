# `clip` could not export a channel that was protected, closed by secrets or blacked out

**Found by** a model-run test on real processes. With secrets on `live`, every clip got 403. The manual said that a clip of a protected channel is clear, and needs no wrapping key.

**Cause.** `clip` read `/live/` as a viewer does. It knew nothing of secrets or keys, and took a blackout's slate for a gap.

**Fix.** A packager serves ranges as they were recorded under `/recordings/`, at its private address, to operators, who may read its archive anyway. `clip` goes there unless it has `--origin`.
As a viewer it shows a secret, and refuses encrypted media. To read the archives directly would have missed the newest span, which is where a goal is.

**Tests.** `TestOperatorsAloneGetTheRecordingClearAndWithNoBlackout`, `TestAClosedOutputIsReadWithItsSecret`, `TestEncryptedMediaIsRefused`.
