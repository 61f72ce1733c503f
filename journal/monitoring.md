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

## The console's credential

| Option | Why not, or why |
|---|---|
| The operator's certificate | It must be imported into the browser before the first look |
| A token exchanged for a cookie | Cookies ignore ports, so every other server on loopback gets it; and the kill button would need a defence against other pages' forms |
| A secret path, on loopback only | Nothing else carries it, with `Referrer-Policy: no-referrer`. It stays in the browser's history, but dies with the process. Chosen. |

## The console's player

Embedding hls.js would put fetched code in the repository, or npm in the build; a CDN would not work offline. The
console needs one rendition of our own playlists, which is 120 lines on Media Source Extensions. It has no sound and no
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
