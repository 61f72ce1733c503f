about: A store cannot read its disk for a while, just as the only other holder of its segments loses them. It must keep them.
duration: 40s
channels: 10
differ: true            # so most segments are at exactly two sites
cache_mib: 1            # so that reads reach the stores
watch: {reread: 1}
viewers: {storms: [{at: 13s, for: 6s, readers: 20, depth: 14s}]}
faults:
  - {at: 12s, do: empty-disk, to: brennan-point, for: 12s}
  - {at: 13s, do: failing-reads, to: ashford, for: 6s}
