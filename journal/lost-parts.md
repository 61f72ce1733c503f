# A lost part is given up before players run dry

## The problem

A part had its segment's deadline, 3 s. No row is listed until every track is decided, so one part that every site lost stopped all of the channel's playlists for 3.6 s.
Players hold 1.5 s. A drop of 200 ms at all sites stalled hls.js for 1.5 s, and Shaka for 2.6.

## Options

| Option | Result |
|---|---|
| Each track has its own live edge | Not built. A drop takes all tracks, and a player stalls on the one that it plays. |
| A hold-back of 4 s | Not built. It gives up most of what parts are for. |
| A short deadline for every part | Not built. An encoder or a source that pauses for a second would then make gaps. |
| A short deadline once every encoder has gone on to a later part: one part | hls.js did not stall. Shaka waited for under 0.1 s. A playlist rested 1.13 s for a part that was never sent. |
| **The same, with half a part** | Chosen, for the margin on a busy machine. |

The missing fact was that an encoder has *skipped* a part, and is not merely late with it. A store notes that when a later part begins on time, after a break of at most two.
It also needs its encoder not to list the part as pending, no upload of it under way, no refusal, and to have run throughout. All three sites must say so, or two if the third has been down for 10 s.

## What it gives up

Promise 4 allowed a copy 1.5 segments. Suppose that all three encoders send a part's successor, and one sends the part itself a second later. The first version made that a gap and a late copy.
Until that second is over, no node can tell this run from one in which the part never comes, and by then players have stalled. So no rule serves both.
A second reader chose the promise. The short deadline now goes only for encoders that report what they still owe, so a lost part of outside encoders still stalls players.

Players still stall if the source stops for over two parts, or if a site that is up has no input, since that site has skipped nothing.

## Tests

`TestAPartThatEverySiteLostIsListedBeforePlayersRunDry` in the simulator, and `TestPlayersCrossALostPartAndABlackoutOnTheSlate` in a browser.
The simulator's judge of avoidable gaps is unchanged.
