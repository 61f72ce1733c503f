# Just after `recover`, `check` called a slot unsaved that had been at three sites when it was listed

**Found by** a model-run test, once. It showed again in one of twelve runs on real processes, in which two or three stores lost their disks and `check --bodies 1` was started as `recover` returned.

**Trace.** A second observer had watched that run from before the loss. Times are in seconds.

| Time | What the records have |
|---|---|
| 0 | Slot 111 is listed. The earlier observer reads it from all three sites' disks. |
| 6.0 | All three stores are killed, and then emptied. |
| 20.2 | Live is back, and its edge moves twice within 70 ms. The new observer gets the windows 111 to 120 and 112 to 121 on different connections, and takes in the later one first. |
| 21.5 | It asks the stores for slot 111 as one that has just been listed, and gets 404 from each. |

**Cause.** The observer does not inspect its first window, since it cannot know when those slots were listed. It took any entry that it saw afterwards for newly listed, even one that is older than that window.
Promise 2 was kept. The copies were lost afterwards, with the disks, which is [limit 3](../../docs/promises.md#limits).

**Fix.** An entry before the first window is not new. The judge is unchanged, and every later entry is inspected as before.

**Test.** `TestASlotBeforeTheFirstWindowIsNotNewlyListed`
