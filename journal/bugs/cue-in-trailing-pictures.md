# A short ad break was not listed if its cue came only with pictures that trailed the sound

**Found by** a model-run test that sent a 2 s break in pictures that came 6 s after their sound. A longer break was listed, with its tags late.

**Cause.** Breaks are decided with the lead track, which is the sound, and that did not wait for the pictures. A break that is over by the next undecided slot is left out.

**Tried.** Twice, such a break was put in the next slot.

1. The first try went by the store's memory, so a store that restarted listed breaks twice.
2. The second (`9f9c9d6`) searched the ledger, and listed each break once. It was undone, because it [listed breaks that had been cancelled](cancelled-break-listed-late.md), which is worse.

No such try can work: a cue that comes late looks the same whether or not its cancel is a segment behind it.

**Fix.** The slot is not decided too early in the first place. A site keeps its copy of the lead's slot back while its encoder still owes that slot of another track, and no site has offered that.
No row is listed before then anyway. Lockstep's own encoder states its cues apart from its uploads, so nothing waits for it.

Waiting had been ruled out because a stalled track would hold the lead. But such a track soon stops being owed, and a short window, which needs the lead alone, does not wait.
Two sites with no encoder would take the third's silence for the lack of a copy, so it lends the copy meanwhile.

**Cost.** With other encoders, the sound is saved at two sites when its pictures are, and no longer before. The lead still does not wait for subtitles, which wait for it, or for an event track.

**Tests.** `TestAShortBreakThatComesWithTrailingPicturesIsListed` and `TestSoundThatWaitsForPicturesIsNeverGivenUp`. The first had a channel of one track, and asked for the break in the next slot, as in the tries above.
It now has pictures that trail, and asks for the break in its own slots.
