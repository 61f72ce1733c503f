about: Every write fails at one store, then at one region's packager.
duration: 55s
channels: 10
cluster: {archive_span: 5}
watch: {reread: 1}
faults:
  - {at: 4s, jitter: 2s, do: failing-disk, to: any-site, for: 14s}
  - {at: 26s, do: failing-disk, to: any-region, for: 14s}
