# Two DASH Periods began with no cause that a checker could see

**Found by** a model-run recording of an upgrade from `1de96a6f`, and by the audit of `6f9c7a0b`. Each saw one. Neither record was read for this entry.

**In the upgrade.** Before format version 4 a Period goes by its presentation record's digest, and from then on by what the record says. So every live MPD starts one Period as that version's gate opens.
That is enough to explain it, and it cannot be undone, since those manifests are published. The gate of version 5 starts none, unless the channel has two sounds that it tells apart.

**In the audit.** Not traced. That commit started a Period at any change of the record, as when [stores noted a format](blackout-splits-other-outputs.md) or [a new store did](new-store-starts-a-period.md). Both are fixed.
The suite `copies` was run again with the audit's seed, and none of the 121 slots that it judged began a needless Period. Its last minutes had over 500 runnable threads on three cores, and it found late slots and refused API calls there.

**Test.** `TestOnlyTheGateOfVersionFourStartsAPeriod`
