about: A home is short of processors for a minute, through a rewind storm. Nobody else may suffer, and it must come back.
duration: 85s
channels: 30
bitrate_scale: 0.05
nodes: {groups: 1, packagers: 3}
differ: true
cache_mib: 16
cluster: {archive_span: 5}
viewers:
  count: 300
  segments: 0.5
  storms: [{at: 20s, for: 40s, readers: 40, depth: 20s}]
faults:
  - {at: 10s, do: starve, to: north-packager-1, cores: 0.1, for: 60s}
