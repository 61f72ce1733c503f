# Releases have numbers, and the changelog has only what an operator must know

**Problem.** Releases were named by their commits, so a reader could not tell which of two was newer. The manual called two different commits "the last release".
`lockstep --version` printed a hash or `(devel)`. The changelog had 594 lines, most of them single fixes, and some breaking changes stood among those.

**Options for the number.**

| Option | Against it |
|---|---|
| Git tags, read by `git describe` and passed to the linker | A build from a copy of the source, or in the container file, has no tags. `go install` passes nothing to the linker, so the README's own command would print something other than the archive's name. |
| A constant alone | Every commit until the next release would print the same, and `lockstep status` could not show that nodes run different builds. |
| A constant, and the commit that the Go tool stamps | Someone must raise the constant. |

**Choice.** The last. `test/docs` checks the constant against the changelog and the chart. `deploy/release.sh` asks the program for its version and names the archives after the answer, so the two cannot differ.
The linker's flag and the container file's argument are gone. A build with no stamp prints the number alone.

**The changelog** keeps each release's upgrade steps and what behaves differently. Single fixes are left to [their entries](bugs/README.md) and to the commits. Facts that only the changelog had, and that still hold, moved into the manual.

**Where `start=` begins.** The manual said that it plays from that time. With `start` a minute back on a running channel, in one run of each in Chromium, playback began at these positions:

| Player | By default | When asked to begin at 0 |
|---|---|---|
| hls.js | 0.06 s | Not needed |
| Shaka, HLS | 60.0 s | 0.005 s, with `load(url, 0)` |
| Shaka, DASH | 58.2 s | 0.005 s, the same way |
| dash.js | 57.4 s | 0.006 s, with `#t=0` |

The playlist already has `EXT-X-START`, so [the manual](../docs/viewers.md#rewind-and-recordings) now gives those settings. No test plays them.
