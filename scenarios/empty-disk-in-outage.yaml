about: A site loses its disk while another is away, so publishing waits for both.
duration: 55s
channels: 10
watch: {reread: 1}
faults:
  - {at: 4s, do: kill, to: coralline, for: 25s}
  - {at: 14s, do: empty-disk, to: ashford, for: 2s}
