# A client-side `helm upgrade` drops an encoder's UDP ports (open)

**Found by** a model tester, on a real API server, with Helm 4 and `--server-side=false`. That is how Helm 3 works, which was not itself run. Helm 4's default is right.

**How it shows.** After a change of `push`, the encoder's Service has the new port for RTMP and not for SRT. Adding `push` also lost the port for the simulated source.

**Cause.** Such a patch merges a Service's ports by number, and the chart has TCP and UDP on one number.

**Not tried.** A Service for each protocol. Each would get its own address, where the cluster file gives one for both.

**Test.** `TestHelmUpgradesTheChartsDisksAndPorts` is marked.
