# A feed that is on air keeps its old time after `confirm-time` (open)

**Found by** a model tester, on real processes.

**How it shows.** A cluster began an hour slow, and was corrected. A feed's channel stayed an hour behind. A blackout "at once" and `channel end` were accepted and did not air, and `status` called the channel on time.

**Cause.** A feed's time is its anchor's, which follows the hosts' by half a second a step. Stores told the plan nothing of a channel that was over `max_source_skew` off, so "at once" was dated by the hosts' clocks.

**What is fixed.** Stores report a feed's time however far off it is, and the plan takes such a figure on the word of two sites. So whatever is asked for at once airs at once. `status` calls the channel late, and says to book it under a new name.
`TestOnlyAFeedsTimeIsReportedThoughItIsFarFromTheHosts` and `TestAChannelIsFarFromTheClocksOnlyOnTheWordOfTwoSites` show that.

**Why it is open.** Whatever has a date still airs by the channel's own time, and so late or early by the error. The voters would have to decide a leap, and encoders to skip it and not fill it. That has not been tried.

**Test.** `TestAFeedFollowsACorrectionOfEveryClock` is marked.
