about: The reference load with the smallest segments and no fault, for bench/scale to run at several sizes.
duration: 60s
channels: 400
bitrate_scale: 0.005
dropouts: true
cluster: {retention: 40s, archive_span: 10}
# Every region records every segment. Relaying that would cost half as much as the stores do.
links:
  - {between: regions, and: sites, round_trip: 0s}
viewers: {count: 400, zipf: 1.1, blocking: 0.5, hopping: 0.05, rewind: 0.02}
# At 400 channels this reads the judge's least number of bodies, so every larger size has the same share.
watch: {playlists: 0.05, bodies: 0.2, reread: 0.01}
