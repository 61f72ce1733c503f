# A clip of a radio channel held another track before the one that was asked for

**Found by** a model-run test of viewers. With two bitrates and no pictures, `clip --audio` gave both, and players play the first.

**Cause.** Sound was known only by `EXT-X-MEDIA`. Such a channel lists its tracks as variants, so they passed for video.

**Fix.** A variant with no resolution is sound. A track that is named for the wrong kind is refused.

**Cost.** None.

**Tests.** `TestAClipOfARadioChannelHasOneTrack` and `TestATrackOfTheOtherKindIsRefused`.
