about: One site's disk is full, and then two are. Both recover with no restart.
duration: 65s
channels: 10
watch: {reread: 1}
faults:
  - {at: 4s, do: full-disk, to: ashford, for: 14s}
  - {at: 28s, do: full-disk, to: [brennan-point, coralline], for: 16s}
