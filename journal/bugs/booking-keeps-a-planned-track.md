# A booking could not drop a change that adds a track

**Found by** a model-run test of the control API.

**How it showed.** `{"changes": null}` on tomorrow's match answered 422 if one of those changes added a track.

**Cause.** Nodes take a booking on at once, and name its tracks by position. The check that keeps a position from another track also forbade dropping it.

**Fix.** Before its start, a booking may drop its last added tracks, and add them again. Its record remembers what it had, so that [no other track takes their places](dropped-track-keeps-its-place.md).

**Test.** `TestABookingCanDropAChangeThatAddsATrack`
