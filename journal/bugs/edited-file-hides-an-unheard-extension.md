# `apply` calls an unconfirmed extension done if the file changes something else too (open)

**Found by** the model that [made extensions wait for the stores](unheard-extension-called-done.md), and shown in a unit test.

**How it shows.** A file moves a match's end later, and gets 503 because the stores have not confirmed it. The same file with one more change then gets 200, though the match may still end at its old time.

**Cause.** `Draft.Extensions` asks again about a file's unchanged ends only if the file changes nothing at all.

**Not tried.** Asking on every `apply` would give 503 to all of them while two stores of any extended match are down, even if they had confirmed it long ago. The plan would first have to record that an extension is confirmed.

**Test.** `TestAFileWithAnUnheardExtensionIsNotDoneWhateverElseItChanges` is marked, for that one answer.
