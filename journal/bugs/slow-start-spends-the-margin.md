# A store that is slow to start makes live come back late, or its only copy a gap (open)

**Found by** the drills `only-copy-away`, `restarting-holder` and `restart-and-cut.yaml` on busy machines. [Their first logs](drills-begin-with-a-gap.md#the-avoidable-gaps-of-the-same-day) showed stores that took over a second to start, where 0.2 s is usual.

**How it shows.** The judge counts a store as working from when the drill starts its process. A model repeated `only-copy-away` on three shared cores. Its stores took 0.7 and 0.9 s to start, and its encoders 1.4 and 1.5 s. Live was back after 6.3 s, with 360 late slots, as in the first failure.
With every restart held back by 1.2 s on purpose, live was back after 5.4 s if that hit only stores, and after 6.5 s if it hit encoders too. `restarting-holder` then had 48 avoidable gaps, and `restart-and-cut.yaml` passed.

**Cause.** Live is usually back 4.3 s after the processes start, and is owed after 5 s, so a start may take about 0.7 s longer than usual.
If the encoders are a second late too, they miss the beginning of the next slot. That is then a gap, decided at its deadline 6 s after the restart, and live came back with it.
In the other two drills, the other sites give a slot up 4.75 s after its end, whether or not the store with its only copy has yet started.

**Not fixed.** A store needs under 0.1 s of processor time before it reads its file, so there is little to save. A shorter `Comeback` would lose slots that encoders are resending, and a later last deadline would break promise 5.
The judge is not changed: if it waited for a store's own word, it would excuse a product that starts slowly.

**Tests.** Those three drills are marked, and only for runs whose logs show a slow start.
`only-copy-away` is marked for lateness and 503s, if a returning store took over half a second and live was back within 5 s and a segment of its start.
The other two are marked for avoidable gaps, in just those slots for which the sites were waiting while a store took over a second. Any other bad slot fails them.
