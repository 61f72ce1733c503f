# A match that gets another store after its end is not archived until its packagers are upgraded

**Found by** a model-run test of a cluster mixed with `1de96a6f`. Another model replayed its faults on real processes.

**How it shows.** All six matches stayed active for five minutes, and played. They were archived within 31 s of upgrading one packager. In a run in which the old release led the log, nothing was mended, and all were archived on time.

**Cause.** A packager of `1de96a6f` does not link to a store that is given a channel after its end. That store so hears from one archive too few, and keeps its copies. It takes its peers' word only while no packager reports to it.

**Not chosen.** To mend no ended channel until the gate opens would leave segments at one site. To go by the voters' word would free copies that may fill a hole in an archive.

**Closed** because only `c35a30af` runs beside newer nodes, and its packagers link to such a store. The test, which played a packager of `1de96a6f`, is gone with it.
