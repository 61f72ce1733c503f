about: The reference load at a twentieth of its bitrate. Each site in turn is lost, and then sick in each of three ways.
duration: 705s
channels: 400
bitrate_scale: 0.05
differ: true            # as real encoders do; --set differ=false for matching ones
dropouts: true          # at each site, 300 ms on each channel every 10 minutes
# Input delays and round trips are the reference load's by default.
links: [{between: sites, and: sites, capacity: 2.5}]
# Short retention keeps the disk under 25 GB.
cluster: {retention: 40s, archive_span: 10}
archive_retention: 80s
viewers:
  count: 2000
  zipf: 1.1
  blocking: 0.5
  hopping: 0.05
  rewind: 0.02
  match: {at: 0s, over: 60s}   # the audience peaks as the first site fails
watch: {reread: 0.01}
faults:
  # A site falls silent at any moment of a slot, and closes no connection.
  - {at: 60s, jitter: 2s, do: cut, to: ashford, for: 60s}
  - {at: 140s, jitter: 2s, do: cut, to: brennan-point, for: 60s}
  - {at: 220s, jitter: 2s, do: cut, to: coralline, for: 60s}

  - {at: 300s, jitter: 2s, do: slow-disk, to: ashford, by: 1s, for: 30s}
  - {at: 345s, jitter: 2s, do: slow-disk, to: brennan-point, by: 1s, for: 30s}
  - {at: 390s, jitter: 2s, do: slow-disk, to: coralline, by: 1s, for: 30s}

  - {at: 435s, jitter: 2s, do: full-disk, to: ashford, for: 30s}
  - {at: 480s, jitter: 2s, do: full-disk, to: brennan-point, for: 30s}
  - {at: 525s, jitter: 2s, do: full-disk, to: coralline, for: 30s}

  - {at: 570s, jitter: 2s, do: throttle, to: ashford, capacity: 0.333, for: 30s}
  - {at: 615s, jitter: 2s, do: throttle, to: brennan-point, capacity: 0.333, for: 30s}
  - {at: 660s, jitter: 2s, do: throttle, to: coralline, capacity: 0.333, for: 30s}
