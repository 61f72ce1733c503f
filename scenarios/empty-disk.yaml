about: A site loses its disk while it holds one of only two copies. Later the other holder is lost too.
duration: 70s
channels: 10
watch: {reread: 1}
faults:
  - {at: 2s, do: drop, to: coralline, for: 10s}
  - {at: 14s, do: empty-disk, to: ashford, for: 2s}
  - {at: 40s, do: empty-disk, to: brennan-point, for: 2s}
