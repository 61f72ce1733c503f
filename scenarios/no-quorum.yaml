about: Every control member is dead for ten minutes. Meanwhile each site and region restarts, and a store and a region lose their disks.
duration: 640s
channels: 10
differ: true
members_apart: true
cluster: {retention: 40s, archive_span: 10}
archive_retention: 80s
faults:
  - {at: 10s, do: kill, to: [ashford-member, brennan-point-member, coralline-member], for: 600s}
  - {at: 40s, do: kill, to: ashford, for: 20s}
  - {at: 100s, do: kill, to: brennan-point, for: 20s}
  - {at: 160s, do: kill, to: coralline, for: 20s}
  - {at: 220s, do: kill, to: any-region, for: 10s, every: 30s, times: 4}
  - {at: 360s, do: empty-disk, to: brennan-point-store-1, for: 5s}
  - {at: 440s, do: empty-disk, to: any-region, for: 5s}
  - {at: 500s, do: kill, to: [sites, regions], for: 5s}
