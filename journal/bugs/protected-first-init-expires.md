# A protected channel's `init.mp4` answered 410 on air

**Found by** a model-run test of content protection.

**Cause.** Its key was read from the channel's first slot.

**Fix.** Stores note the id and IV of each track's first key in every later presentation record. At first we used the newest record's key, which is right only if keys never change.

**Cost.** 33 bytes of the record for each track. A track that began under `1de96a6f` has [a bug of its own](old-tracks-first-init-expires.md).

**Tests.** `TestLaterVotersRecordsKeepTheKeyOfATracksFirstSlot`, `TestTheFirstInitSegmentOutlastsItsKeysPeriod` and `TestTheFirstInitSegmentOutlastsTheFirstSlotIfKeysNeverChange`
