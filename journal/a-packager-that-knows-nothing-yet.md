# A packager that knows nothing yet

Two faults showed only just after a start, where the packager took its own ignorance for an answer.

**A wrong key.** Any wrapping key derives some built-in key for any id. The packager compared its own with the newest listed slot's, and gave keys out if it had listed none. It now needs a record that vouches for it, and reads one from the recording if it must.
Putting a check into the key's id would need no read, but would leave out every recording that exists.

**A refused segment, and a slow start.** A script emptied a packager and started it while one site's store was paused, and read 120 segments that another region had listed.

| Build | Starts | Longest until it listened | Reads refused |
|---|---|---|---|
| Before | 12 | 1.56 s | 2 of 1,440 |
| After | 30 | 0.36 s | 0 of 3,600 |

[An earlier fix](bugs/starting-packager-refuses-saved-segments.md) had made the read of a segment's bytes wait for its outcome. The check of its visibility reads the same outcome by another path, and did not wait. It does now, for one segment only, so that a playlist across a backlog is still refused at once.
The slow start was the wait for a silent control member. A node now asks the next after 250 ms.

The first report had a wait of 6 s before its 503. That was not reproduced: both refusals here came at once.

**Tests.** `TestAPackagerThatHasListedNothingChecksItsWrappingKeyAgainstTheRecording`, `TestRowsComeFromWhicheverHasThemFirst` and `TestASilentMemberDoesNotHoldUpAStart`
