about: The faults of friday-night.yaml on 3,000 of its events, for one machine with 32 cores.
# Its stores and archives take up to 25 MB for each channel, in --dir or $TMPDIR.
duration: 200s
channels: 3000
bitrate_scale: 0.0156
nodes: {groups: 4, stores: 4, encoders: 4, packagers: 8}
differ: true
dropouts: true
protect: {rotate: 1m}
links: [{between: sites, and: sites, capacity: 3.25}]   # 2.5 times the 324 kbit/s that 250 comes to with headers
cluster: {retention: 40s, archive_span: 10, spread_epochs: true}
archive_retention: 60s
cache_mib: 64
viewers: {count: 1000, zipf: 1.1, blocking: 0.5, hopping: 0.05, rewind: 0.02, match: {at: 10s, over: 60s}}
# One track of every channel, in every region. That takes 19,300 open files.
watch: {playlists: 0.17, bodies: 0.005, hops: 0.05, reread: 0.002}
faults:
  - {at: 0s, do: starve, to: [north-packager-1, east-packager-2, south-packager-3, west-packager-4], share: 0.5, enough: true, for: 200s}
  # Copies of the last channels, which are events. Each starts 10 s after its call.
  - {at: 30s, do: create, count: 300, fed: true, by: 10s, for: 60s}
  # It is no control member. If it were, the API would have no quorum while the other site is silent.
  - {at: 70s, jitter: 2s, do: lose, to: [ashford-store-2, ashford-encoder-2], mended: true}
  - {at: 100s, jitter: 2s, do: cut, to: brennan-point, for: 60s}
  - {at: 100s, do: end, count: 300, by: 10s, for: 60s}
