# Naming channels in alerts, and the access log

**Alerts.** An alert said how many channels were in trouble, and the operator had to run `status` to learn which.

| Option | Result |
|---|---|
| A `channel` label on the existing metrics | Not built. At 4,000 channels that is thousands of series for each metric, all the time. |
| One alert for each troubled channel | Not built. A lost site would page once for every channel. |
| A series only while a channel has a trouble, ten for each at most, quoted by the alert's annotation | Chosen. A healthy node has none, and the alerts fire exactly as before. |

The ten are the first by name, and not the worst, so that the series do not churn while a trouble lasts. `LockstepGaps` looks back five
minutes while a gap leaves the window in 20 s, so its annotation looks back as far.

**`check`.** We expected a channel that was never fed to be blamed. It was not: it lists gaps on time, and the report was clean, but said
that the source could not keep up, and named no channel. One that had not started got "did not keep its promises". The report now names
both kinds. The verdicts are unchanged, so the judge has no new excuse.

**The access log.** Wrapping the handler would have left the servers alone, but a handler knows neither the viewer's address nor
that a 200 became a 206 or a 304. So the line travels with the request's conditions, and costs two tests of a nil pointer while the log is off.
The file is opened for each batch, ten times a second at most, which makes rotation a rename and needs no signal: SIGHUP already means
"read the cluster file".
