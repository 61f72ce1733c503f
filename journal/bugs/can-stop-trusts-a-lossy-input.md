# Beside a tiebreaker, `--can-stop` approved a stop that made gaps or aired black

**Found by** a model tester, on real processes.

**How it showed.** One data centre's feed lost packets every 3 s, which viewers did not see. `--can-stop` let the other stop, and 16 of 24 segments were gaps. It also agreed while that feed was black, and 11 s before a planned `distrust`.

**Cause.** A site counted as fed after one complete copy in three segments. Stores kept only the newest slot that their encoder had delivered, and the command read neither evidence nor the plan's distrusts.

**Fix.** Each store reports which slots of the last two minutes its encoder passed over or lost to a better copy. The command works out the slots that only the stopping site had.
It refuses if one is in the last five segments, or if there are two runs of them. It does the same for distrusts in the next hour, and waits five segments for a lone encoder's store that has just started.
This holds for three encoders too. A flaw of the source itself is at every site, and blocks nothing.

**Not chosen.** Demanding a flawless window of the site that is left. A source with drop-outs would then forbid all maintenance.

**Cost.** Beside a tiebreaker, five segments more between one site's return and the other's stop. An input that fails less than once a minute can still pass.

**Tests.** `TestASiteMayStopOnlyIfTheEncodersThatAreLeftMakeUpForIt` and `TestTheRecordHasTheSlotsThatWerePassedOverAndNoMoreThanItsSpan`.
