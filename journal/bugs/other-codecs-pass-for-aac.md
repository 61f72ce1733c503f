# MP2, MP3, Vorbis and DTS were taken for AAC

**Found by** a model-run test of ingest.

**Cause.** They share its sample entry, and the object type was not checked.

**Fix.** Ingest answers 415. The parser still reads them, so that what is stored already opens.

**Cost.** Such an encoder, which the manual never allowed, is refused.

**Test.** `TestOtherCodecsInTheSampleEntryOfAACAreRefused`.
