# When stores restart in quick turns on a busy machine, live manifests are late or answer 503 (open)

**Found by** a full run of CI on a loaded machine, in the scenario `quick-turns`, and by a model-run record of clients' requests, in 9 of 7,271 polls.

**How it shows.** Each store is killed half a second after the one before is started again, so two run at every moment. With 15 to 30% of the machine's time taken by its host, 10 of 24 runs had such 503s, though nothing was late.
The commits before and after the latest fixes both fail: 6 and 4 of those 10. With over twice as many clusters on that machine, all 18 runs failed, with lags of up to 20 s.

**Cause.** Not traced in these runs. They fit what [is known](../told-not-guessing.md): a store that starts must hear every witness before it binds itself to anything, and one that is slow to start misses the store that dies next.
The 503s come in the second for which that store is down.

**Not fixed.** A shorter wait for witnesses would let a store with an old disk vote twice. `lockstep status --can-stop` paces a planned restart, so this takes three crashes in a row.

**Test.** `TestScenarios`, whose `quick-turns` is marked for late listings and for 503s of live manifests. Every slot of the turns must be listed within 5 s and three segments of the last start, later ones on time, and no more slots may meet a 503 than the turns have.
A limit of 15 s was tried first, after six runs on saturated processors had at worst 7.3 s. One of the next six was held up through all the turns, for 18.1 s, with 503s in 92 slots.
Any other bad slot fails it, as does one that is never listed: the judge counts those apart, as `unserved`, since a report spells out only eight of a kind.
The simulator's scene "stores restart in quick turns" is not marked.
