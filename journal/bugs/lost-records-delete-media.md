# A store whose `state` folder was missing or old deleted its intact media within seconds

**Found by** a model's reading of the store's code.

**Cause.** A file that no record named counted as unused. Only a damaged votes log was an exception.

**Fix.** A store deletes nothing until a peer has vouched for its disk. Whenever it forgets, it keeps every file that it has until it is admitted and has
refilled.

**Cost.** Until then it needs room for both.

**Test.** `TestAStoreThatLostStateKeepsItsMediaUntilItHasRefilled`.
