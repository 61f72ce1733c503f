# What the fixes cost beside 1de96a6f

Each bug's entry gives its cost in waits, requests and formats. This is the cost in processor time of all of them together, on three hot paths.

The two builds ran in turn, three times each, on an idle AMD EPYC with 32 cores:

```sh
go test -run '^$' -bench 'BenchmarkSlot$|BenchmarkRender' ./internal/ingest ./internal/store ./internal/packager/manifest
```

| Benchmark | 1de96a6f | cf47e942 |
|---|---|---|
| Store, a slot with encoders alike, ms | 32.4, 30.3, 39.2 | 40.4, 38.4, 41.1 |
| Store, with encoders that differ, ms | 22.0, 25.8, 26.3 | 27.2, 25.9, 29.5 |
| Ingest of 4 KiB, µs | 36.6, 39.2, 34.4 | 35.6, 38.5, 35.2 |
| Ingest of 700 KiB, µs | 353, 361, 391 | 422, 362, 342 |
| A live playlist, µs | 18.0, 19.3, 19.0 | 18.9, 18.6, 19.0 |
| A live MPD, µs | 28.9, 30.0, 27.1 | 30.8, 32.6, 31.0 |
| A playlist of six hours, ms | 6.06, 6.27, 5.67 | 6.28, 6.39, 6.16 |
| Its delta update, ms | 1.84, 1.92, 1.83 | 2.13, 2.10, 2.12 |
| An MPD of six hours, ms | 6.62, 6.50, 6.26 | 6.99, 7.08, 6.80 |

By the medians, a store's slot costs 25% more with encoders alike and 5% more otherwise, though both ranges overlap. A long delta update costs 15% more, and an MPD 7 to 8%.
An earlier comparison, of 48ea4874, had a live playlist 21% dearer and the store level. Lag and cores of a whole cluster were not measured.
