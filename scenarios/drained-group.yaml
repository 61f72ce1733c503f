about: One group of three is drained, and then filled again. No slot may be a gap or late.
duration: 260s
channels: 60
differ: true
nodes: {groups: 3, stores: 3, encoders: 3, packagers: 3}
cluster: {retention: 60s, archive_span: 5}
viewers: {count: 100}
faults:
  - at: 30s
    do: drain
    for: 110s
    to: [ashford-store-3, brennan-point-store-3, coralline-store-3, ashford-encoder-3, brennan-point-encoder-3, coralline-encoder-3, north-packager-3, east-packager-3]
