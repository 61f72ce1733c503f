about: 400 real-size channels and 9,600 small events, all encrypted. Events come and go while a store is lost for good, another site falls silent, and a packager in each region is starved.
# This is 9 Gbit/s, for separate machines: see docs/drills.md. friday-night-small.yaml is for one.
duration: 200s
channels: 10000
bitrate_scale: 1
mix:
  - {share: 400}
  - {share: 9600, size: 0.0156}   # 250 kbit/s, a twentieth of a real event's 5 Mbit/s; 324 with headers
differ: true
dropouts: true
protect: {rotate: 1m}
links: [{between: sites, and: sites, capacity: 2.5}]
cluster: {retention: 40s, spread_epochs: true}
archive_retention: 5m
viewers: {count: 10000, zipf: 1.1, blocking: 0.5, hopping: 0.05, rewind: 0.02, segments: 0.01, match: {at: 10s, over: 60s}}
watch: {playlists: 0.17, bodies: 0.005, hops: 0.05, reread: 0.002}   # one track of every channel, in every region
faults:
  - {at: 0s, do: starve, to: [north-packager-1, east-packager-2, south-packager-3, west-packager-4], share: 0.5, enough: true, for: 200s}
  # Copies of the last channels, which are events. Each starts 10 s after its call.
  - {at: 30s, do: create, count: 1000, fed: true, by: 10s, for: 60s}
  # It is no control member. If it were, the API would have no quorum while the other site is silent.
  - {at: 70s, jitter: 2s, do: lose, to: [ashford-store-2, ashford-encoder-2], mended: true}
  - {at: 100s, jitter: 2s, do: cut, to: brennan-point, for: 60s}
  - {at: 100s, do: end, count: 1000, by: 10s, for: 60s}
