about: Encrypted channels with parts change their keys every three segments, while sites and a region are lost.
duration: 40s
channels: 4
part: 1/2
differ: true
protect: {rotate: 6s}
nodes: {packagers: 2}
watch: {reread: 1}
faults:
  - {at: 3s, jitter: 2s, do: kill, to: ashford, for: 6s}
  - {at: 15s, jitter: 2s, do: kill, to: north, for: 3s}
  - {at: 24s, jitter: 2s, do: cut, to: coralline, for: 8s}
