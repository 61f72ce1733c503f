about: Each site in turn falls silent just as it offers or is about to vote, at real size.
duration: 38s
channels: 60
bitrate_scale: 1
differ: true
links: [{between: sites, and: sites, capacity: 2.5}]
cluster: {window: 6, retention: 24s, archive_span: 2}
archive_retention: 30s
faults:
  - {at: 4050ms, do: cut, to: ashford, for: 3s}
  - {at: 18110ms, do: cut, to: brennan-point, for: 3s}
  - {at: 32080ms, do: cut, to: coralline, for: 3s}
