# Two slates under different init segments shared a Period

**Found by** a model-run test of outputs. A channel with parts lost its input across a segment's boundary. On an output with its own window, the Period's `initialization` changed when the first segment left.

**Cause.** The slate of a segment that has lost only a later part is like its first part. Periods were cut as though no gap had an init segment of its own.

**Fix.** Such slates start a Period, in slots of [version 4](../version-four.md).

**Test.** `TestSlatesUnderDifferentInitSegmentsShareNoPeriod`
