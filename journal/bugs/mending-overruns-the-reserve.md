# Mending gave the same free disk out again and again

**Found by** a model, in reading the code, and shown in a unit test. A store with room for three channels above its reserve was given all ten of a dead one.

**Cause.** The tally of what a store had been given began anew for each failed store, and for each round, which is every 2 s. Its own report shows a new channel only as that fills.

**Fix.** `Room.Unwritten` adds what the round has given out to what the store's channels on air have yet to fill. That comes from the plan, so a new leader knows it too.

**Cost.** Channels that would have overrun the reserve now wait for room, and raise the alarm.

**Tests.** `TestStoresThatDieTogetherShareTheTakersFreeDisk` and `TestDiskThatWasGivenOutIsNotGivenAgainBeforeItIsFilled`.
