about: A disk is full for a while, with differing encoders, and then another site is cut off. Every segment must stay readable, and be back at two sites.
duration: 65s
channels: 6
bitrate_scale: 0.3
differ: true
cluster: {window: 6, archive_span: 3}
viewers: {count: 40, rewind: 0.5, depth: 50s}
watch: {reread: 1}
faults:
  - {at: 32s, do: full-disk, to: brennan-point, for: 8s}
  - {at: 48s, do: cut, to: ashford, for: 10s}
