about: A store is lost for good, with one of the two copies of segments that are archived already.
duration: 14s
channels: 1
differ: true
cluster: {archive_span: 2}
watch: {reread: 1}
faults:
  - {at: 10s, do: lose, to: ashford-store-1}
