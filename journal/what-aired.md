# The plan records what aired, where that is not what was asked

## The problem

A model-run test of the console killed two sites just as an operator confirmed a change. The log committed the change half a minute later, when the stores had already decided that time without it.
The console, the API and the history then said that a blackout was called off which had aired in full, and that a slate and a match had ended on time when they ran 30 s more. The match's end was corrected only when it was archived.

The voters reported when a blackout began, and whether they had taken a later end. Nothing reported a *sooner* end, so every interface took the plan's word for it.

## Options

- **Have the call wait for the voters,** as an extension does. The call that goes wrong is the one that has already had its 503, so it helps nobody, and each Slate off would take a segment longer. Not built.
- **Have each store compare its outcomes with its plan.** A blackout that has been tidied out of the list looks like one that was called off. What was asked must be written down. Not built.
- **Record each sooner end, and have the leader ask the stores.** Chosen.

## The design

A change that shortens or removes a blackout leaves a *cut* in the channel's record, in the same entry. While a channel has an open cut or a recent break, the leader asks its stores every 2 s for an account of the lead track's outcomes.

A cut is settled once two voters of one set have saved the new plan, and the accounts cover every slot on which either had bound itself before. Each later slot needs one of those two votes, so it goes by the new plan.
A cut that was kept to is dropped. One that was overrun stays, with the true end, and makes an event. Until then the blackout's state is `ending`.

A break needs no cut, since its record keeps the recall. It costs an entry only if it differs. For a match, the leader now asks as soon as the planned end has passed, and not only before archiving.

The console reads the channel again after every change, since a second try may be answered from a receipt. It waits for the voters' word only to call a blackout off, or if the asked time has passed.

## Three smaller answers that were wrong

- **An extension with other changes** could leave half a change, and was answered 502. It is now refused, and the 502 and its search of the history are deleted. A call that only repeats an unconfirmed extension waits for the stores before it commits the rest.
  The cost is one call for each match, also for one that has yet to start.
- **After `recover`, a repeated call could be made twice** if its receipt had left the shares' 4 MiB. Keys are opaque, so their age cannot be told. Shares now keep a 6-byte digest of each older key, in blocks that are usually sent once, and such a repeat gets 409.
  Keeping the last keys in each channel's record was not built: it covers no other change, and only a fixed number of calls.
  A packager that the recovery had not heard also kept its old DASH Period, where the others started one at the archives' end. The later start now wins.
- **`apply --force` left what the API had changed,** unless the operator had edited that key too, and said that there was nothing to change. It now wins in every key that the file has, and any apply lists what still differs.
  An export still stands only for its edits, or forcing an old one would undo a scheduler's work.

## Evidence

In Chromium against `lockstep up`, two sites were killed as four changes were confirmed, and started 30 s and 40 s later.

| Asked | Playlist | The second try, the API, History and `status` |
|---|---|---|
| Call off a blackout of 01:20:10 | Slate until 01:20:28 | Aired until 01:20:28 |
| Slate off at 01:19:58 | Slate until 01:20:28 | Ended late, at 01:20:28 |
| End at 01:20:02 | Ends at 01:20:28 | Ended at 01:20:28, recorded at 01:20:32 |
| Call off a break of 01:20:10 | Marked until 01:20:26 | Aired until 01:20:26 |

## Cost

About 800 more lines, since the fact had no record before. Nothing waits on the media path. Each sooner end of a blackout costs one more entry in the log.
Cuts and breaks are recorded only once the version gate is open.

## A second reading

A model that had not written this found that `apply --force`, given for one conflict, also dropped the holds, blackouts and outputs that the API had added. It took back an extension and a longer retention too, and named none of these.
If the API had shortened a match, the whole file was refused. Force now leaves those unless their key was edited, and lists them. `TestAForcedFileDoesNotUndoTheAPIsRightsOrTimesWhereItWasNotEdited` fails without that.

On real processes, 14 blackouts were ended while two sites' stores were drained, and each was listed as `ended` within 4 s.

## After a long outage of the log

A cut whose slots the stores had freed before the log could ask stayed `ending` until the channel was archived. That was first stated as a limit, but the fact existed, and was thrown away.

- **Have the leader ask the archives.** They may keep less than the outage, and it is a second kind of question. Not built.
- **Hold the low watermark until the log has asked.** The log's outage would then fill the disks. Not built.
- **Have each store remember where blackouts ended as its watermark passes them,** and which slots it passed without knowing. Chosen. It writes a record only when either changes.

An account lists those slots apart from the decided ones, since they say nothing of breaks: counting them as decided would have called a break that aired one that never did.
A store keeps the last 512 blackouts of a channel, twice what a plan may have. `TestAStoreAccountsForABlackoutAfterItsOutcomesHaveGone` covers it.
