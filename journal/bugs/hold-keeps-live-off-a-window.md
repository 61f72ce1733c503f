# After a `recover` that has not heard every node, live stays off for up to a window (a limit)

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

**Why it is a limit.** A second model has checked this. Store A has lost its disk, B is out of reach, and C has no vote on a slot. In one run B was down. In the other, A and B decided the slot, and B will announce that when it can.
Every node in reach is in the same state in both, and an outcome is final. So any outcome that they choose is wrong in some such run. No window can list the slot, and to leave it out sooner drops entries early.
The control log and the catalog do not help, since neither has outcomes. `recover` states the wait, and `status` names the hold.

**What another design could gain.** That argument takes an outcome as final even if nobody has listed it. Where a packager has restarted or is out of reach, promise 2 alone demands the wait. If every packager has run since before the loss, no viewer has seen a held slot. The stores could then decide those slots, if the absent store's
outcomes could be voided before it speaks again. A store that [was given up](given-up-store-does-not-halt.md) now halts instead, but to do that unasked
would turn media that two sites had saved into gaps, and halt a store that was only down.

**Wrong guess.** When the hold made 18 of 200 seeds of the simulator's `disaster` late, the scene was given `--without`. That hid this bug, and a model's second reading refused it.
The scene runs the default again.

**Test.** `TestLiveIsBackSoonAfterARecovery`, and the same scene in every sweep, demand promise 5 from [`max_source_skew`](unrecorded-lead-narrows-the-hold.md) and `window` + 5 segments after the disk's loss, with the site still down.
All of 1,500 seeds of that scene passed. `TestLiveIsBackSoonAfterARecoveryThatGivesASiteUp` allows no such wait.
