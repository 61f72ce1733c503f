# A feed that is on air keeps its old time after `confirm-time` has put the clocks back (open)

**Found by** a model tester, on real processes.

**How it showed.** A cluster began an hour slow, and was corrected. A feed's channel stayed an hour behind. A blackout "at once" and `channel end` were accepted and did not air, and `status` called the channel on time.

**Cause.** A feed's time is its anchor's, which follows the hosts' by half a second a step. Stores told the plan nothing of a channel that was over `max_source_skew` off, so "at once" was dated by the hosts' clocks.

**What is fixed.** Stores report a feed's time however far off it is, and the plan takes such a figure on the word of two sites. So whatever is asked for at once airs at once.
`TestOnlyAFeedsTimeIsReportedThoughItIsFarFromTheHosts` and `TestAChannelIsFarFromTheClocksOnlyOnTheWordOfTwoSites` show that.

A channel that two hosts find over `max_source_skew` behind now [skips to their time](../../internal/protocol/anchor/skips.go). Its anchor ends with one segment, and the next begins so much later with the next picture.
Anchors have always had an end, so encoders needed no change, and no format did. It waits for the version gate, since 9b6c3242 would take a site that gets there first for one with another feed.

The first version gave the skip only to the anchors of that moment. In 15 of 120 seeds a head end that restarted meanwhile left the two inputs an hour apart, or the channel off air.
So a skip now belongs to the channel: its time makes it with or without a feed, and so does each series that is decided before it.

That costs a few segments of slate if a blackout starts within as long after the skip, since the voters take some seconds to narrow its [move](moved-push-outlasts-a-blackout.md).

**What is left.** Published slots cannot be made again, so a channel whose clocks are put back stays ahead, and `status` says to book it under a new name. Going off air until the clocks have caught up would be worse.
Its end is [put off](channel-that-is-ahead-ends-early.md) by the error, unless it has an `offset`. A blackout with a date starts early by as much.

**Tests.** `TestAFeedFollowsACorrectionOfEveryClock`, `TestAHeadEndMayRestartAsAFeedFollowsACorrection` and `TestAFeedLosesNoPictureAsItFollowsClocksThatArePutForward` show the skip. `TestAFeedFollowsClocksThatArePutBack` is marked.
