# `apply` called an unconfirmed extension done if the file changed something else too

**Found by** the model that [made extensions wait for the stores](unheard-extension-called-done.md), and shown in a unit test.

**How it showed.** A file moved a match's end later, and got 503 because the stores had not confirmed it. The same file with one more change then got 200, though the match could still end at its old time.
A blackout's [later `until`](unheard-until-called-done.md) had the same fault.

**Cause.** `Draft.Extensions` and `Draft.Prolonged` looked at a file's unchanged ends only if the file changed nothing at all.

**Fix.** They now always do. The log's leader also asks about unconfirmed extensions every 2 s, and clears a channel's former end once two sites have vouched. So a confirmed extension needs no store again.

**Not chosen.** A member could remember what it has seen confirmed. But the others, and that one after a restart, would answer 503 to every `apply` while two of the match's stores are down.

**Cost.** One more entry in the log for an extension. Every `apply` of a file with an end that came too late gets 409, though its other changes are made, until that end is corrected or the match is archived.

**Tests.** `TestAFileWithAnUnheardExtensionIsNotDoneWhateverElseItChanges`, `TestAFileWithAnUnheardUntilIsNotDoneWhateverElseItChanges`
