# A booking cannot drop a change that adds a track (open)

**Found by** a model-run test of the control API.

**How it shows.** `{"changes": null}` on tomorrow's match answers 422 if one of those changes adds a track.

**Cause.** Nodes take a booking on at once, and name its tracks by position. They start afresh only if its fingerprint changes, and that leaves out added tracks.
Without the check, a later track could take the position, along with the init segments that stores keep under it.

**Meanwhile.** Move `start` by a segment or more in the same call.

**A fix** needs the channel's record to keep the positions that it has given up, in a way that nodes of `1de96a6f` read alike. It has not been tried.

**Test.** `TestABookingCanDropAChangeThatAddsATrack`
