# Stores with full disks agreed on a gap that the third site's encoder kept whole

**Found by** a model-run record of clients' requests. All three disks were full for about 30 s, and two sites lost the same 300 ms of input. 13 of 26 such slots were final gaps, though publishing was paused and no viewer gained any time.

**Cause.** Time wins over a third site's copy only for a healthy pair. The rule asked whether the stores kept up, and not whether their disks took copies.

**Fix.** A store tells its peers when it refuses a channel's copies. While that leaves no two sites that could save a slot, the third site is written off only after `wait_for_site`.

**What failed.** At first a site that was presumed down was still written off. On real processes, one run in four lost a slot that way: its holder was too full to write its votes, and so was absent.

**Cost.** One more field at the end of a message. An older store neither sends nor reads it, so the fix holds once all three are upgraded.

**Test.** `TestTimeWinsOnlyIfTwoStoresTakeWrites` fails without the fix, with two stores full. With one, or once two have room, the gap is still decided. `TestFullStoresDoNotPresumeAnAbsentOneEmpty` fails without the fix too.
