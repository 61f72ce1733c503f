about: All regions but one are down, so nothing is archived twice, and the stores' disks fill. They must share the segments out, so that live goes on.
duration: 120s
channels: 2
bitrate_scale: 1
differ: true
cluster: {retention: 40s, archive_span: 5}
max_disk_mib: 320
viewers: {count: 20}
faults:
  - {at: 2s, do: kill, to: [east, south, west], for: 106s}
