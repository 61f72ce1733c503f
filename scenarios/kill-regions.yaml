about: One region is lost, then all four, then all four with their disks.
duration: 60s
channels: 10
cluster: {archive_span: 5}
faults:
  - {at: 3s, do: kill, to: any-region, for: 12s}
  - {at: 23s, do: kill, to: regions, for: 4s}
  - {at: 40s, do: empty-disk, to: regions, for: 2s}
