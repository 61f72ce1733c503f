# A cancellation that stores hear of after a match's start drops what has aired (open)

**Found by** a model-run test of the control API, with [the other late changes](late-change-halts-a-match.md).

**How it shows.** A booking is deleted just as the log loses its quorum, and the call gets 503. The match goes on air. When the quorum returns, the deletion is committed, and the match and its recording answer 404. Nothing reports that it had aired.

**Cause.** A store takes a channel that has left its share for one that the archives have, and frees it. So it cannot tell the leader what it aired.

**Meanwhile.** After a 503, treat the booking as cancelled.

**A fix** needs the store to learn from its share that the channel was deleted as one that had not started, and to keep it until the leader has put it back with an end. Asking the stores as they are was tried, and they had dropped it within 4 s.

**Test.** `TestStoresKeepWhatTheyAiredBeforeTheyHeardOfItsCancellation`
