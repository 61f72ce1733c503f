about: One packager falls silent, and one in another region is stopped half of the time. Each hands over its channels.
duration: 80s
channels: 60
differ: true
nodes: {groups: 2, stores: 2, encoders: 2, packagers: 4}
cluster: {archive_span: 5}
viewers: {count: 300, segments: 0.3}
faults:
  - {at: 15s, jitter: 2s, do: pause, to: north-packager-2, for: 40s}
  - {at: 15s, every: 190ms, times: 250, do: pause, to: east-packager-3, for: 95ms}
