# With one site down, viewers waited over a second when a packager's messages stopped reaching another

**Found by** the simulator, in seed 3100012890. It was not shown on real processes.

**How it showed.** One site is dead, and a one-way partition keeps a packager's messages from a second. The packager has the newest edge, but needs two sites' word that it is the newest, and holds its viewers' requests.

**Cause.** A question was relayed only to stores that counted as out of reach, which takes 1.2 s.

**Fix.** Once just one site has answered for 250 ms, the question is also relayed to the others, unless they have said that they are in arrears.

**Cost.** One more message for each question, from the store that answers to each that does not. Nothing changes while two sites answer.

**Tests.** `TestAQuestionIsRelayedToAStoreThatTalksAndDoesNotAnswer`, and that seed in `TestTheSeedsThatASweepFoundLateAreOnTime`. Both fail without the fix.
