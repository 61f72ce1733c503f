# Status, console and alerts

These were weighed and tried on a running cluster; few of them turn on a measurement.

## One report, gathered by the asker

There is no master to ask, and a node that summed up the others would be down when it was needed most. So `status` and
the console ask every store and packager, and one pure function turns the answers into states. At 400 channels and ten
nodes `lockstep status --json` took 0.13 s and printed 96 kB. The console shares one report among all open pages.

Running it against faults found three wrong answers.

- **A site whose encoders were dead was "ok".** Its store still voted and fetched, and nothing in its status said
  otherwise, although redundancy was gone. Stores now report channels with no complete copy of their own in four slots.
- **With two sites down, `/healthz` failed while `status` still exited with 0.** Each had its own rule for a stopped
  edge, one segment apart. `status` now takes the packager's verdict.
- A store with one halted channel was called "starting".

"Live" is the slowest site's view of the source, not the asker's clock, so neither a skewed source nor one wild site
makes channels late. A lost link is reported only if its far end answers, or one dead store would mark every node.

## Incidents

A gap left the wall after 20 s and the strip after 60 s. Someone who looked up a minute late saw a green wall, and could
not find the gap without knowing its time.

| Who remembers | Why not, or why |
|---|---|
| The console, in a file | It knows only what happened while it ran, and the command line would need the console |
| Nobody: scan the stores' ledgers when asked | The work grows with retention and is done under the voter's lock: a day at 500 channels of six tracks is 130 million entries. A store does not know when a region listed a slot. |
| Each channel's homes, as rows arrive | One test for each row. Every region has a copy, and a restarted home hears the retention's rows again anyway. Chosen. |

Only the last was built. A bound that drops the oldest would let one flapping input erase the night, so at the bound the two closest runs
are joined. Across channels, incidents are grouped by when they began. Grouping by overlap lets a channel that is
off air all day swallow everything else. Our first rule still joined an overlapping incident that named no new channel, for a packager that
had restarted in mid-incident. A channel that had begun a short gap together with a long one then had its later gaps hidden, so that rule now applies only between packagers.

An exact count of channels seemed to need every name from every packager. But a channel has one first home in each region, so
each packager sends how many it is first home of, and a region's numbers add up. With 4,000 channels that each had 32 gaps,
simulated packagers sent 29 kB, a page got 9 kB, and summing up took 14 ms. The report itself stayed at 0.8 MB and 0.16 s.
Given a made-up report of 4,000 channels, Chromium on a busy machine drew the page in 0.8 s, and took 0.3 to 0.5 s for a refresh in which a tenth of them changed state.

A fixed limit on lag would call a channel with a slow input late for ever. So "late" is a segment more than the channel's least
recent lag, and that baseline rises by a twentieth of a slot with each listing. A gap waits for its deadline, and is not listed as late too.

For a slot's timing each store keeps two numbers a slot and each home one, in memory, for the retention. They are kept for all slots, since
nobody knows at the first step that a slot will be late at the last.

"Off air" needs two facts. That no site has a complete copy is also true when one rendition is missing, and that the newest slots are
gaps is still true just after the input has come back. On a running cluster one dead input also marked all three sites as degraded, ahead of
the channel in the headline, so a channel that is off air now counts against no site.

## The console's credential

This is about a console on loopback. [console.md](console.md) covers a control room's.

| Option | Why not, or why |
|---|---|
| The operator's certificate | It must be imported into the browser before the first look |
| A token exchanged for a cookie | Cookies ignore ports, so every other server on loopback gets it; and the kill button would need a defence against other pages' forms |
| A secret path, on loopback only | Nothing else carries it, with `Referrer-Policy: no-referrer`. It stays in the browser's history, but dies with the process. Chosen. |

## The console's player

Embedding hls.js would put fetched code in the repository, or npm in the build; a CDN would not work offline. The
console needs one rendition of our own playlists, which is 250 lines on Media Source Extensions. It has no sound and no
adaptation, and is no evidence about real players: `test/players` is.

## Alerts

Rule tests with hand-written series pass just as well when a metric is misspelt. Ours start a cluster, scrape it with a
real Prometheus and the shipped configuration, and give promtool those series with one fault at a time. A fault must
match an exported series, and exactly one alert may fire. A second test kills encoders and sites for real.

Channel labels would multiply every series by 400, and turn one site's loss into 400 alerts. Metrics count channels, and
`status` names them.

We meant to alert on every `peer_up == 0`. On a healthy cluster a store showed 0 for all four packagers, which say
nothing while they have no viewers. The rule takes a packager's links from the packager's side.

## Logs

At 400 channels, with a site killed for 56 s and started again, 17 processes wrote 72 lines in 2.5 minutes, and no
process more than 7. A test holds each to 40.
