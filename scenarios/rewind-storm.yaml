about: A crowd rewinds through a small cache while a site is lost. Live lag must hold.
duration: 75s
channels: 40
bitrate_scale: 0.05
cache_mib: 16
cluster: {retention: 40s, archive_span: 5}
viewers:
  stalled: 50
  storms: [{at: 35s, for: 35s, readers: 400, depth: 1m}]
faults:
  - {at: 48s, do: kill, to: ashford, for: 10s}
