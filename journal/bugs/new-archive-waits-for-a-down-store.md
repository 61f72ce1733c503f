# A new archive records the past slowly while a store with some of it is down

**Found by** a model-run test of the archive, in four runs of six. It is the cost of going by the second highest floor, without which copies were freed unarchived. `57fe28e` does not do it.

**How it shows.** One store has freed more than the others, a second is down, and a region starts on an empty archive. It records about one span in 10 s, though another region has them all. Live goes on, and with a short backlog it caught up within 40 s.

**Cause.** By reading: the recorder asks the stores first, and for a segment that only the absent one holds that takes about 6 s to fail, in each span again.

**Fix.** Once the stores have failed to give a segment that another region had, the spans that were over by then are asked of the regions first. The stores are still asked
for whatever the regions lack, and their first answer ends the preference. So a backlog costs one wait, and live spans come from the stores as before.

**Test.** `TestANewArchiveCatchesUpThoughAStoreWithSomeOfThePastIsDown`.
