# A panic in a store's core could be swallowed, and the store would go on voting

**Found by** a model reading the code. No such panic is known.

**Cause.** Uploads and accepted links call the core from net/http's goroutines, which recover. The lock was released on the way out.

**Fix.** A panic in a call of the core keeps the lock, and is raised again in a goroutine that nothing recovers.

**Cost.** None.

**Test.** `TestAPanicInTheCoreEndsTheProcessThoughItsCallerRecovers`.
