about: Only two regions run, and one bit of a tiny channel's archive index goes bad in one. The other channels must not pay for it.
duration: 130s
channels: 10
bitrate_scale: 0.2
differ: true
max_disk_mib: 400
cluster:
  retention: 40s
  archive_span: 5
  ladders:
    tiny: [{name: main, kind: video, rate: 25, bitrate: 50k, width: 320, height: 180}]
  channels: [{name: tiny, ladder: tiny}]
viewers: {count: 20}
faults:
  - {at: 0s, do: kill, to: [east, west], for: 115s}
  - {at: 25s, do: corrupt-archive, to: south, channels: tiny, blocks: 1}
