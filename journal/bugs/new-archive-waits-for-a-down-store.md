# A new archive records the past slowly while a store with some of it is down (open)

**Found by** a model-run test of the archive, in four runs of six. It is the cost of going by the second highest floor, without which copies were freed unarchived. `57fe28e` does not do it.

**How it shows.** One store has freed more than the others, a second is down, and a region starts on an empty archive. It records about one span in 10 s, though another region has them all. Live goes on, and with a short backlog it caught up within 40 s.

**Cause.** By reading: the recorder asks the stores first, and for a segment that only the absent one holds that takes about 6 s to fail, in each span again.

**Not fixed.** No fix has been tried. Carrying "ask the regions first" from one span to the next should do.

**Test.** `TestANewArchiveCatchesUpThoughAStoreWithSomeOfThePastIsDown` is marked.
