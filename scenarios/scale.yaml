about: The reference load with the smallest segments and no fault, for bench/scale to run at several sizes.
duration: 60s
channels: 400
bitrate_scale: 0.005
dropouts: true
cluster: {retention: 40s, archive_span: 10}
# Every region records every segment. Relaying that would take a fifth of the machine.
links:
  - {between: regions, and: sites, round_trip: 0s}
viewers: {count: 2000, zipf: 1.1, blocking: 0.5, hopping: 0.05, rewind: 0.02}
# At 400 channels this reads the judge's least number of bodies, so every larger size has the same share.
watch: {playlists: 0.1, bodies: 0.1, reread: 0.01}
