# A jump of the timestamps could leave the slot before it open, and stop live for 20 s

**Found by** a model-run test of feeds on real processes. The backup was filling for a primary that lacked a sound, and its timestamps jumped 0.7 s after a slot's end. No site finished that slot or gave it up.
With no backup, one picture with a wrong timestamp did the same, and so did two jumps 0.3 s apart.

**Cause.** Output waits while the feed has not reached its anchor's first slot, and is dropped if that anchor is withdrawn. A jump sets back how far the feed has reached, so the runs that were finishing older slots passed for such output.
Any change of the runs before the next anchor then dropped them, with the word that their slots were short.

**Fix.** A run that was not waiting when the timestamps jumped never waits afterwards.

**Cost.** None. Those slots also no longer wait for the next anchor.

**Test.** `TestASlotIsFinishedThoughItsInputJumpsAndItsFillEnds` fails without the fix. On real processes, each of those forms is now listed within 3 s.
