# A store seconded a worse copy in its first slot after a move

**Found by** the simulator's seed 2375000001240.

**Cause.** A site's evidence is awaited only while its encoder is delivering. A store judges that by the uploads of the last two slots, and one that has just taken a channel has had none.

**Fix.** In the first two segments of a voter set, every site is taken to be fed. The waits are bounded as before.

**Test.** `TestAStoreThatHasJustTakenAChannelAwaitsItsOwnEvidence`
