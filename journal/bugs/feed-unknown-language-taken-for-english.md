# A feed's sound of no stated language was published as the English track

**Found by** a model-run test of real feeds, whose first sound was `und` and whose second was `eng`.

**Cause.** The language library's `Base` guesses English for an undetermined or unreadable tag, and the confidence that it returns was dropped.

**Fix.** The tags are compared as stated. **Cost.** None.

**Test.** `TestATrackTakesItsOwnSoundOrNone`.
