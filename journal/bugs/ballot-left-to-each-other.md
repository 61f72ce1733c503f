# With parts, two sites that met after a pause lost a second or two in agreeing on a short window

**Found by** a model, which timed 40 simulated returns of a second site for [an open bug](short-window-agreed-slowly.md). Parts were 200 ms, and the sites 220 ms apart. Half of the runs took over 4 s, and one 5.1 s.

**Causes.** A store that starts has a short copy of the part that is being made, says so, and ranks itself last for that part. Its peer dropped that word if it came over a slot late, which a part soon is.
So each took the other for first in line, and the part's ballot began 1.25 s late. No later part could be the window's edge meanwhile.

Two stores also place their meeting a crossing apart, which may be two parts. The earlier one held those parts back as its edge, while the later one offered them as skipped. Each took a ballot after the one before.

**Fix.** A site tells of its short copy for as long as the slot is undecided, and a peer believes it for as long. Subtitles keep the old rule, since there that word ends a wait.
A store whose edge still waits for earlier slots aims one slot later if a peer has offered that edge as skipped. The marks' safety still rests on outcomes alone.

| Seconds until live is back, in 40 runs | Median | Worst |
|---|---|---|
| Before | 3.3 | 5.1 |
| The word of a short copy is kept | 3.0 | 3.9 |
| And the peer's mark is followed | 3.0 | 3.4 |

**A wrong guess.** That the marks were the whole cause. Following them alone left five of ten runs over 4 s, as before. None of this was run on real processes.

**Tests.** `TestAShortPartAtAMeetingHoldsUpNoShortWindow` and `TestAStoreSkipsTheFirstEdgeIfAPeerThatMetItLaterHas`.
