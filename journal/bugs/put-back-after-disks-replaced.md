# A removed channel that was put back after all three of its stores' disks were replaced answered 503 until `recover` was run

A model-run test of the list of removed channels found it. Every store said that it had lost its disk. With two disks replaced it did not show.

**Cause.** A store that is refilled learned only the channels in its file. For the removed one, every voter had so forgotten, and none might vote on it by itself.

**Fix.** Nothing is left to vote on: a channel is removed only once it has ended and is archived. Stores tell a peer that has forgotten where each such channel ended,
and it leaves every slot to the archives.

**Cost.** One more stage of the `End` message. A store that has ever forgotten gets one for each removed channel whenever it meets a peer or the file changes.
If all three disks are lost at once, nobody is left to tell, and putting the channel back needs `recover` as the others did.

**Test.** `TestStoresNeedNoRecoveryForAnArchivedChannelAfterEveryDiskWasReplaced`
