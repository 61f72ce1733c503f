# A removed channel that is put back after all three of its stores' disks were replaced answers 503 until `recover` is run (open)

A model-run test of the list of removed channels found it. Every store says that it has lost its disk. Live channels go on, and `recover --yes`, which
`status` advises, brings back the same entries and bytes. With two disks replaced it does not show.

**Cause.** A store that is refilled learns only the channels in its file. For the removed one, every voter has so forgotten, and none may vote on it by itself.

**Fix.** None. Stores would have to hand on the state of channels that they no longer have. Refusing the file would keep the recordings out of reach for good.

**Cost.** None.

**Test.** `TestAChannelIsPutBackAfterEveryDiskWasReplaced`
