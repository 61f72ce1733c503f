# Ending one blackout in the console also lifted another on the same outputs

**Found by** a model-run test of the console. A territory had a blackout with 27 minutes left. An operator added a second, and ended it. The territory then got the programme,
though the question had said "unless another blackout covers them".

**Cause.** The API could name blackouts only by their outputs, and the console has a button for each one.

**Fix.** The call also takes a blackout's listed `from` and `until`, and the console always sends them. If someone has changed that blackout meanwhile, the call is refused.
Of several slates, "Slate off" takes the one with no end.

**Test.** `TestOneOfSeveralBlackoutsOnTheSameOutputsIsEndedByItsTimes`, and `TestAControlRoomRunsAMatchInABrowser`.
