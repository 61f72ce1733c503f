# `archive verify` passed an archive that had missed a takedown

**Found by** a model's reading of `verify`.

**How it showed.** A region was down during a takedown, or its archive was a copy from before. `verify` exited 0 and `repair` erased nothing, though the bytes were there.

**Cause.** Both knew takedowns only from the archive's own marks, which such an archive lacks.

**Fix.** They also ask the first group's stores and the other regions.

**Cost.** A silent region or store delays the start of each region's run by its read timeout. With the whole cluster down, only the archive's own marks are known.

**Test.** `TestVerifyKnowsATakedownThatItsArchiveHasMissed`.
