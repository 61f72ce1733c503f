# What the fixes cost beside 1de96a6f

Each bug's entry gives its cost in waits, requests and formats. This is the cost of all of them together.

The two builds ran in turn, three times each, on an AMD EPYC with 32 virtual cores. **The third pair is unfair to both, and more to the newer:** its cores waited 208 and 574 s for their host, against under 5 s in the other runs.

```sh
go test -run '^$' -bench 'BenchmarkSlot$|BenchmarkRender' ./internal/store ./internal/packager/manifest
lockstep drill scenarios/kill-sites.yaml --seed 7 --set channels=100
go run ./bench/control -for 15s -losses 0 -idle 1s
```

| Benchmark | 1de96a6f | 3d6cbff6 |
|---|---|---|
| Store, a slot with encoders alike, ms | 37.1, 34.6, 28.8 | 49.6, 39.7, 63.7 |
| Store, with encoders that differ, ms | 25.9, 34.8, 21.2 | 37.5, 29.4, 47.4 |
| A live playlist, µs | 17.6, 18.9, 16.8 | 19.8, 23.0, 25.8 |
| A live MPD, µs | 31.8, 30.4, 29.8 | 33.6, 32.9, 41.5 |
| A playlist of six hours, ms | 6.51, 6.68, 6.00 | 6.60, 7.50, 9.21 |
| Its delta update, ms | 1.78, 1.79, 1.77 | 2.20, 2.14, 2.52 |
| An MPD of six hours, ms | 6.37, 6.88, 6.16 | 7.37, 7.36, 8.39 |
| The drill's median lag, ms | 172, 161, 226 | 163, 162, 300 |
| Its p99.9, ms | 328, 323, 391 | 300, 291, 586 |
| Its stores' cores | 0.58, 0.45, 0.54 | 0.49, 0.50, 0.75 |
| Its packagers' cores | 0.56, 0.34, 0.65 | 0.46, 0.60, 1.06 |
| A change of plan at 500 a second: median, ms | 51, 51, 78 | 129, 115, 166 |
| Its p99, ms | 103, 101, 178 | 274, 250, 296 |

No drill had a bad slot, and in the first two pairs a cluster's lag and cores are level. In those pairs a store's slot costs about a quarter more with encoders alike, and manifests up to a quarter more.
A change of plan takes over twice as long, because of [its second round](bugs/unheard-commit-is-dropped.md), and misses its target of 250 ms. Ingest was level at cf47e942, and was not measured again.
