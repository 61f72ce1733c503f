# After a `recover` that has not heard every node, live stays off for up to a window (open)

**Found by** a model-run test of [holding back](recover-decides-slot-again.md), whose cost it is. One store was down and another lost its disk. With a window of 90 segments of 1 s,
every region answered 503 for 84 s after `recover --yes`. Before that fix, and with `--without`, it was 3 s. That breaks promise 5. Nothing is lost or wrong.
A channel that ends before its window has passed the held slots has no live manifest until the hold ends. One whose first slots are held answers 503 for `init.mp4`.

**Cause.** Held slots are undecided, and no live window may have an undecided slot.

**Why it stays.** No change to the protocol was built. Each way that was worked through gives a wrong answer in place of a late one:

| Way | Against |
|---|---|
| Decide the held slots | The absent store may know other outcomes. The stores in reach cannot tell whether it was down or only cut off from them. |
| Start a [short window](../short-window.md) above them | That is safe only once the slots that it leaves out were never listed, which takes a whole window of skipped slots: the same wait. |
| Start it short at once | Entries that viewers have just been shown leave the manifest early, which promise 3 and the simulator's judge forbid. |

**What is left to try.** If every packager has run since before the loss, no viewer has seen a held slot. The stores could then decide those slots, if the absent store's
outcomes could be voided before it speaks again. A store that [was given up](given-up-store-does-not-halt.md) now halts instead, but to do that unasked
would turn media that two sites had saved into gaps, and halt a store that was only down.

**Wrong guess.** When the hold made 18 of 200 seeds of the simulator's `disaster` late, the scene was given `--without`. That hid this bug, and a model's second reading refused it.
The scene runs the default again, with its old bound. Only lateness before the window has passed the held slots is marked, and such a seed ends there.

**Test.** `TestLiveIsBackSoonAfterARecovery`, and the same scene in `TestSeeds`. `TestLiveIsBackSoonAfterARecoveryThatGivesASiteUp` has no mark.
