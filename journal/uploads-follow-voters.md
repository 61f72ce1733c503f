# Uploads follow the voters

## Problem

Lockstep's encoders turned to a channel's new store at the time that the plan named. The voters decide a move, and cannot while the new store is down. The old stores then went on voting
with nothing to vote on. In a move to a group that came 95 s late, live stopped, and what was older than the encoders' `keep` became gaps.

## Options

| Option | Result |
|---|---|
| Send to the old store when the new one does not answer | Not built. It guesses who votes, and is wrong when the new store is up and cut off from the other sites. |
| Send to both until the move is decided | Not built. It doubles a site's ingest just when a store is in trouble, and the encoder must still be told when to stop. |
| Stores state the voters | Built. With it, the same move had no gap, and live was not behind. |

A store's reply to each progress report lists its site's voters, under the number of its newest voter set. The encoder goes by the highest number that it has heard, so one store that knows is enough.
It needs no plan for this but to know whom to ask, which suits a voter that is replaced without a planned time.

## What went wrong on the way

With the voter alone as a destination, a site whose old store is dead keeps nothing on disk while the move cannot be decided. So the planned store gets the slots of a silent voter, and lends them, as before.

That made simulator seed 7200004966 vote for a gap in slots that the planned store had. The old store came back, got one upload, and concluded that the encoder had been sending to it all along.
That inference had been there for outside encoders. Lockstep's now state the slot from which they have sent to no other store. This also lets an outgoing voter give up a slot that no site's feed had,
without waiting `wait_for_site` for a store that is down.

## Tests

`TestUploadsGoToTheVoterHoweverLateAMoveIs` and the others of its file, `TestAStoreStatesWhoVotesAndNotWhoIsPlannedTo`, and `TestOutgoingVotersGiveUpOnlyWhatTheEncodersSentNowhereElse`.
