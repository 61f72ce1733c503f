about: One region's archive takes no object for longer than stores keep segments, and then no region's does. Live must not notice, and nothing may be lost.
duration: 110s
channels: 4
cluster: {retention: 40s, archive_span: 5}
watch: {reread: 1}
faults:
  - {at: 5s, do: stall-archive, to: north, for: 85s}
  - {at: 30s, do: stall-archive, to: [east, south, west], for: 60s}
