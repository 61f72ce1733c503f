# What the fixes cost beside 1de96a6f

Each bug's entry gives its cost in waits, requests and formats. This is the cost of all of them together.

The two builds ran in turn, three times each, on an otherwise idle AMD EPYC with 32 virtual cores.

```sh
go test -run '^$' -bench 'BenchmarkSlot$|BenchmarkRender' ./internal/store ./internal/packager/manifest
lockstep drill scenarios/kill-sites.yaml --seed 7 --set channels=100
go run ./bench/control -for 15s -losses 0 -idle 1s
```

| Benchmark | 1de96a6f | bd7eead6 |
|---|---|---|
| Store, a slot with encoders alike, ms | 34.2, 41.5, 36.4 | 53.8, 33.9, 35.9 |
| Store, with encoders that differ, ms | 23.7, 36.6, 25.3 | 36.9, 33.6, 27.4 |
| A live playlist, µs | 16.6, 18.6, 20.0 | 23.1, 22.3, 18.6 |
| A live MPD, µs | 29.7, 28.9, 28.5 | 32.2, 33.1, 31.1 |
| A playlist of six hours, ms | 5.68, 6.46, 5.65 | 6.88, 6.68, 5.75 |
| Its delta update, ms | 1.82, 1.77, 1.79 | 2.13, 2.11, 2.12 |
| An MPD of six hours, ms | 6.21, 6.44, 6.29 | 7.25, 6.97, 6.76 |
| The drill's median lag, ms | 166, 161, 158 | 159, 163, 162 |
| Its p99.9, ms | 293, 291, 287 | 295, 312, 290 |
| Its stores' cores | 0.50, 0.48, 0.45 | 0.50, 0.52, 0.48 |
| Its packagers' cores | 0.36, 0.58, 0.46 | 0.58, 0.56, 0.41 |
| A change of plan at 500 a second: median, ms | 50, 50, 50 | 72, 62, 61 |
| Its p99, ms | 101, 99, 100 | 189, 170, 159 |
| A member's cores | 1.02, 0.96, 0.96 | 1.34, 1.24, 1.23 |

No drill had a bad slot, and a cluster's lag is level. Manifests cost a tenth to a fifth more. A store's slot varies more between runs than between the builds.
A change of plan takes longer, since [two disks must know it to be committed](bugs/unheard-commit-is-dropped.md). At `3d6cbff6`, where a follower's change still took a second round, its p99 was 274, 250 and 296 ms, and missed the target of 250 ms.
In the quiet runs of that build, a store's slot with encoders alike took 49.6 and 39.7 ms, against 37.1 and 34.6. Ingest was level at `cf47e942`, and was not measured again.
