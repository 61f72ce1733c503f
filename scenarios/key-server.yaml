about: The key server falls silent until every key that was fetched ahead is used up, and meanwhile a site loses its disk.
duration: 90s
channels: 4
differ: true
protect: {rotate: 6s, speke: true}
watch: {reread: 1}
faults:
  - {at: 5s, do: silence-keys, for: 65s}
  - {at: 42s, jitter: 2s, do: empty-disk, to: ashford}
  - {at: 60s, jitter: 2s, do: kill, to: coralline, for: 8s}
