about: An hour with damaged input, a dead peer and stalled readers. Memory, goroutines, open files and disk must level off.
duration: 1h
channels: 400
bitrate_scale: 0.005
cluster: {retention: 1m}
archive_retention: 3m
cache_mib: 64
inputs:
  ashford: {delay: 40ms, jitter: 20ms, duplicate: 0.01, reorder: 0.01, dropout: 300ms, dropout_every: 2m}
  brennan-point: {delay: 90ms, jitter: 20ms, loss: 0.0002, dropout: 300ms, dropout_every: 10m}
  coralline: {delay: 180ms, jitter: 20ms, loss: 0.001}
viewers: {count: 1000, stalled: 200}
watch: {playlists: 0.17, reread: 0.02}
faults:
  - {at: 5m, do: kill, to: coralline, for: 50m}
  - {at: 30s, every: 1m, jitter: 10s, do: drop, channels: 2%, for: 300ms}
  - {at: 45s, every: 2m, jitter: 10s, do: drop, channels: 1%, for: 30s}
  - {at: 50s, every: 90s, jitter: 10s, do: wild, to: any-site, channels: 5%, by: 7h}
  - {at: 70s, every: 3m, jitter: 10s, do: late, to: any-site, channels: 5%, by: 800ms, for: 10s}
