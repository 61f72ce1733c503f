about: One site's disk fails, another's crawls, and the third's encoder dies. Each is mended, so the channels that they share never pause.
duration: 85s
channels: 12
bitrate_scale: 0.05
differ: true
nodes: {groups: 3, stores: 3, packagers: 3, encoders: 3}
faults:
  - {at: 6s, jitter: 2s, do: failing-disk, to: ashford-store-2, for: 70s, mended: true}
  - {at: 28s, jitter: 2s, do: slow-disk, to: brennan-point-store-2, by: 1s, for: 48s, mended: true}
  - {at: 50s, jitter: 2s, do: lose, to: coralline-encoder-2, mended: true}
