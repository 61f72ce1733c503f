# A removed channel could be put back with another `slate`, which changed its recording's entries

A model-run test of the list of removed channels found it. Five gaps became slates under the same URL.

**Cause.** Only the channel's timeline, end and number of tracks were remembered.

**Fix.** A digest of its tracks, slate and `changes` is remembered, and must match.

**Cost.** None.

**Test.** `TestARemovedChannelComesBackOnlyAsItsStoresKnowIt`
