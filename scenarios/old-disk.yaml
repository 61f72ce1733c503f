about: Stores come back with disks from some seconds ago, one site after another.
duration: 65s
channels: 10
watch: {reread: 1}
faults:
  - {at: 14s, do: old-disk, to: ashford, by: 10s, for: 1s}
  - {at: 24s, do: drop, to: [ashford, coralline], for: 3s}
  - {at: 40s, do: old-disk, to: brennan-point, by: 18s}
