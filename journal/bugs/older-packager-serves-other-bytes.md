# A packager of `1de96a6f` behind upgraded stores serves other bytes at some URLs (open)

**Found by** reading, by the models that wrote the fixes for [Main 10 slates](slate-drops-to-8-bits.md) and [pictures of over 42 slices](many-slices-do-not-decrypt.md), which caused it. It breaks promise 2. It has not been run on real processes.

**Cause.** Packagers make both kinds of segment themselves. An upgraded store asks for the new form at once, by a box in the init segment or a flag in the record. An older packager passes over both, and makes the old form.

**Not fixed.** Stores would have to wait until every packager has said that it knows the new form. The changelog says to upgrade packagers first, but nothing refuses another order.

**Test.** `TestAnOlderPackagerMakesTheSameSlateOfWhatAStoreSaves` is marked for 10 bits, and fails if an 8-bit slate differs. It stands in for the older packager by dropping the box. The encrypted form has no test.
