# A stream that is added with a track's label takes its place if that leaves within 10 s (open)

**Found by** a model, in reading what [an earlier fix](new-pid-with-an-overlap.md) left.

**How it shows.** A commentary is added on air with the main sound's label. If the main sound then leaves the programme, its track carries the commentary. A track that names its `pid` never does.

**Why the tables cannot tell.** A move of the main sound to a new PID, with an overlap, gives the same programme tables at the same times. The manual promises that the track follows that. The two streams' bytes need not be alike in a move, since they may come from two encoders.

**A second reading,** by a model that did not write the argument, finds that it holds for a track that names no `pid`. Comparing the two decoded sounds would be a guess, since a commentary may be mostly the main sound.

**Narrowed since.** A stream that has run beside the track's own for over 10 s is no move, so only a commentary that begins just before the main sound ends is still taken. So is one in another codec with the same stated language and role, since feeds often carry their main sound twice.

**Reopened,** since the 10 s are a guess, and a wrong guess airs the wrong sound. A fix would follow no move unless the channel asks for that, which changes what the manual promises.

**Tests.** `TestAStreamMayMoveToANewPIDWithAnOverlap` plays those tables. `TestACommentaryThatStartsJustBeforeTheMainSoundEndsDoesNotReplaceIt` is marked.
