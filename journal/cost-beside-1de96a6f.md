# What the fixes cost beside 1de96a6f

Each bug's entry gives its cost in waits, requests and formats. This is the cost in processor time of all of them together, on three hot paths.

The two builds ran in turn, three times each, on an idle AMD EPYC with 32 cores:

```sh
go test -run '^$' -bench 'BenchmarkSlot$|BenchmarkRender' ./internal/ingest ./internal/store ./internal/packager/manifest
```

| Benchmark | 1de96a6f | 48ea4874 |
|---|---|---|
| Store, a slot with encoders alike, ms | 39.0, 44.1, 36.6 | 49.3, 35.9, 36.0 |
| Store, with encoders that differ, ms | 32.6, 30.0, 23.1 | 37.4, 25.4, 26.4 |
| Ingest of 4 KiB, µs | 37.3, 37.9, 33.3 | 41.6, 42.2, 31.0 |
| Ingest of 700 KiB, µs | 377, 373, 352 | 413, 390, 338 |
| A live playlist, µs | 17.4, 19.4, 16.8 | 23.2, 21.0, 19.4 |
| A live MPD, µs | 32.0, 29.6, 30.9 | 33.9, 30.7, 28.1 |
| A playlist of six hours, ms | 6.39, 5.77, 6.93 | 7.13, 6.34, 5.83 |
| Its delta update, ms | 1.78, 1.82, 1.90 | 2.30, 2.05, 2.04 |
| An MPD of six hours, ms | 6.26, 6.54, 6.52 | 7.12, 6.49, 6.30 |

By the medians, a live playlist costs 21% more and a long delta update 13% more. The other ranges overlap. Lag and cores of a whole cluster were not measured.
