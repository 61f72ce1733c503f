# The test of quiet logs failed on a machine that was starved

**Found by** a full run of CI, beside other work that held the load above 200 on 32 cores.

**How it showed.** `TestLogsStayQuietThroughASiteLoss` ended before its fault: the 400 channels were not all live within a minute. Stores logged fetches that stood still, and encoders uploads with no answer.

**Cause.** The cluster did not get the processor time that it needs. A passing run took 193 s of it in 38 s. Held to four cores the cluster was live in 8 s, and held to two it failed as above, in two runs of two.

**Wrong guess.** That an overloaded cluster stays down. After that minute on two cores it was given sixteen, and every channel was live in 4.4 and 5.8 s, with `status` content.

**Fix.** `.ci/run` ran this package beside the transcoder's tests, which run many ffmpegs. It now runs alone. The test is unchanged, and still fails if other work starves the machine.

**Cost.** The package's 80 s no longer overlap another's.

**Test.** `TestLogsStayQuietThroughASiteLoss` itself.
