# Mixing sites' copies and inputs without inference

## Cues

When the backup filled a slot, its cues stood in for any that the primary might have lost. Four conditions tried to tell a lost twin from a break of the backup's own, by whether the inputs had agreed in the past hour.
An encoder also gave up a filled slot's sound to keep such a break off air. Wrong breaks aired all the same: one in a marked test, and one in seed 134 of the naive model, four slots after a fill.

| Option | Verdict |
|---|---|
| Stop filling single slots | Not built. Every brief loss ahead of all sites would be a gap. |
| Store when the loss was, and let only cues from then stand in | Not built. Within the loss, a twin and an own break still look alike. |
| **Only the active input's cues count** | Chosen. A missed break shows the feed's own pictures, whereas a wrong one covers the programme. |

A slot's breaks no longer depend on the media that it is decided with, so a store proposes one list and not three. The fill at the start of a failover still counts as on air, since the switch records it.
