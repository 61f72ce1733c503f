# A feed whose sound had timestamps that jitter by over 10 ms was published with short drop-outs

**Found by** a model-run test of real feeds, with synthetic jitter of 11 ms either way: 290 ms of drop-outs in 10 s.

**Cause.** ffmpeg pads or trims the sound whenever a timestamp is over 10 ms from where it has got to.

**Fix.** Once a sound's timestamps have moved both ways by over 5 ms within 10 s, ffmpeg gets other times: frames are counted, and put where the last 10 s of
timestamps put them on average. So sites need not agree on where a count starts. Timestamps that move one way only, by drift, at a splice or in a loop, pass as they are.
On a real cluster with random jitter of 11 ms either way, drop-outs fell from 1,616 ms in 20 s to none.

**Wrong guesses.** A wider margin would leave a site out of step with the others after one lost frame. Counting in every feed would chop a codec whose frames are miscounted.

**Cost.** Two opposite splices within 10 s are taken for jitter, and can leave sites up to 10 ms apart.

**Tests.** `TestJitterInAFeedsTimestampsLeavesItsSoundWhole`, `TestSitesPlaceJitteringSoundAlikeAndSteadily`, `TestTimestampsThatDoNotJitterStayAsTheyAre`
