# Room for real-time tests

**Problem.** Two whole runs of CI failed on tests that play in real time. In the second, three low-latency players stalled together before any fault, and a Shaka ran dry for 454 ms in `TestARichLadderPlaysRightly`.

## The browser tests saturated the machine

Seven ran at once on 32 cores, and the host takes 10 to 30% when they are busy. A log of each half second showed 50 to 80% busy, up to 32% stolen, and 100 to 260 threads ready to run.
Syncs took at most 15 ms meanwhile. Alone, `TestPartsReachTheScreenSoonThroughFaults` used 4.5 cores, and two others use about five.

| What ran on ten cores | Result |
|---|---|
| The two tests that failed, and six x264s for 12 s | Both passed |
| The same with a third browser test, and ten x264s for 14 s | Both failed as in CI. Parts took 0.7 to 1.1 s, and the players stayed behind. In the ladder, Shaka ran dry for 411 ms at the slate, whose init segment took 0.9 s. |
| Each of the two on six cores of its own, with the changes below, and ten x264s on the other four for 35 s | Both passed |
| Each on five cores, with all its processes stopped for 0.5 s three or four times | Both passed |

A player has the least in hand at a slate, since a gap is listed only at its deadline. On cores of its own that was 1.8 s or more. With parts it is 0.7 to 1.1 s.
CI's own run kept no log of the machine, so that it failed for this reason is inferred from the likeness.

| Change | Processor time of the test of parts |
|---|---|
| None | 213 s |
| Chromium's headless shell. The whole browser started ten renderers besides the six pages, and took 1 s to open each page, against 0.3 s. | 189 s |
| The page converts two lines of each picture to read its bar code, not all of it, and draws the video 32 pixels wide. This run also had five cores, not ten. | 136 s |

Each test now runs in a process of its own, on [about twice the cores that it uses](../test/players/cores.txt), which no other can take. So a test can also be repeated as CI runs it on a smaller machine.

| Other option | Why not |
|---|---|
| A lower `-parallel` | Tests use from half a core to five, and Go starts them in no fixed order. Every node and ffmpeg would still size itself for 32 cores. |
| Judge delay against when the server listed each part | It would no longer catch a server that lists late. No limit had to change. |

The browser tests' files are kept in memory if there is room. Their stores all synced one disk, on which other tests write whole channels. That is a precaution: beside other work a sync took 182 ms, and none was shown to fail a test.

**Wrong guesses.** That Chromium's shared memory was on the disk. It is not. That own cores were enough: the test of parts failed once on them, [for another reason](bugs/shaka-advice-leaves-too-little.md), and so did [the test of advertisements](bugs/dashjs-skips-a-short-piece.md).

## The system tests

Two packages ran at once, in the order of their names. `test/inputs` uses about 14 cores, as the sum of its tests run alone, and `test/encoders` 4.5 with four tests at once, where CI runs eight. They ran beside the drills or each other.
Those three and `test/cluster` now run one after another, and the lighter packages beside them.

## Time

The transcoder's tests with ffmpeg need about 400 s of processor time, but ran one at a time, and its other tests ran twice. Most tests of the three large simulators also ran one at a time.
`.ci/apart` now gives each a process, so no test had to be changed. The simulators run at the lowest priority, since some unit tests wait on a real clock.
