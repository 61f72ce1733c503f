# With parts, a site that was cut off or raced could put two formats into one segment

**Found by** the model that made [a change of format wait for a segment's start](format-changes-in-mid-segment.md). A test of three stores then showed it in three ways.

**Cause.** A site judged a part by what it had heard of the others, and parts are decided apart.

**Fix.** The first part that is decided with media sets the segment's format. On an external channel, no site offers a later part until it knows that format, and it sets aside a copy that does not fit.

**Not chosen.** Having each site back only one format in a segment needs no wait. But two sites that had backed different ones could then decide nothing while the third was down.

**Cost.** After a lost first part, the others are saved at two sites only once that gap is decided, and are listed one round of votes later. With the rule forced on in the simulator, whose channels are not external, every seed with parts passed, and playlists caught up later after one lost part of eight.
Stores of `1de96a6f` do not keep the rule.

**Test.** `TestASegmentHasOneFormatWhicheverSitesBringItsParts`.
