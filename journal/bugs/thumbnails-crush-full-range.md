# Thumbnails of a full-range track lost their shadows and highlights

**Found by** a model tester, with a copied push in full-range BT.709.

**Cause.** Every picture was taken for limited range, whatever its init segment said.

**Fix.** The range comes from the init segment, as the matrix does. Thumbnails of slots from before format version 6 keep their bytes.

**Test.** `TestFullRangeKeepsItsShadowsAndHighlights`
