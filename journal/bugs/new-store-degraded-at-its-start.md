# A store that was started together with the file that adds it showed as degraded for a minute

**Found by** a model-run test of a planned move, whose set-up failed now and then.

**Cause.** The new store follows the file in force, which lacks it for a second or so. An encoder that had the new file sooner sent it init segments, and
it counted them as refusals of a wrong address. Nothing was lost.

**Fix.** A store that its file in force does not list answers 503, and reports no refusal. **Cost.** None.

**Test.** `TestAStoreThatIsNotYetInForceAsksForUploadsAgainAndStaysHealthy`.
