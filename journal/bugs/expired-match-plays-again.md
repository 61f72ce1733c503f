# An expired match played again after another channel's rules changed

**Found by** a model-run record of clients' requests, with a retention of 50 s and holds on other channels. One packager answered 410 for a match, and then 200 for about 40 s. Four runs that had the match alone did not repeat it.

**Cause.** A packager looks up an archived channel's rules about once a minute. In between it went by its share's newer mark of expiry, but only while no rule of any channel had changed. After such a change it fell back to the mark that it had looked up.

**Fix.** A looked-up channel keeps each mark that it has gone by, and is looked up again within half a second of any change of rules.

**Not chosen.** Always going by the share's mark. The change may be a hold on this very channel, which would then answer 410.

**Cost.** After a change of rules, each packager asks again for the channels that it has looked up, 500 to a question.

**Test.** `TestExpiryNeitherGoesBackNorStandsStillWhenAnotherChannelsRulesChange`. The fix was not run on real processes.
