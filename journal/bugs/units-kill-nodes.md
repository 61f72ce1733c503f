# Under the shipped systemd units, every store and packager was killed 4 s after it started

**Found by** a model tester, who ran `9b6c3242` under the units' filters of system calls.

**How it showed.** 30 deaths by SIGSYS in 40 s. Nobody could deploy that release by the manual.

**Cause.** [Joining huge pages](../huge-pages.md) asked `mincore` which pages are resident. systemd's `@system-service` does not have that call, and kills for any that it lacks. No test ran a node under a filter.

**Fix.** The same fact is read from `/proc/self/pagemap`, since hosts keep their old units through an upgrade. The units now also refuse a call in place of killing for it, as the encoder's did, so that a library's probe cannot do the same.

**Cost.** Eight bytes are read for each page, every 4 s, in place of one.

**Test.** `TestEachKindOfNodeRunsUnderItsUnitsFilter` runs a feed and thumbnails under the filters, and still kills as the old units do. No systemd runs in it, so the units' other restrictions are only checked by `systemd-analyze verify`.
