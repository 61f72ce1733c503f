about: One channel has half of all viewers, and each packager of a region dies in turn, its homes among them.
duration: 55s
channels: 12
bitrate_scale: 0.05
nodes: {groups: 1, packagers: 4}
differ: true
cluster: {archive_span: 5}
viewers: {count: 400, zipf: 1.6, segments: 0.5}
faults:
  - {at: 6s, do: kill, to: north-packager-1, for: 6s}
  - {at: 17s, do: kill, to: north-packager-2, for: 6s}
  - {at: 28s, do: kill, to: north-packager-3, for: 6s}
  - {at: 39s, do: kill, to: north-packager-4, for: 6s}
