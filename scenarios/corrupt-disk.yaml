about: Bits flip in one site's media, and then in another's votes.
duration: 55s
channels: 10
cache_mib: 1            # so that viewers reach the disks
viewers: {rewind: 0.3}
watch: {reread: 1}
faults:
  - {at: 10s, every: 5s, times: 3, do: corrupt-media, to: ashford, blocks: 200}
  - {at: 30s, do: corrupt-votes, to: brennan-point, blocks: 3, for: 1s}
