about: A region loses its archive after the stores have freed its start. It must serve every recording again.
duration: 75s
channels: 4
differ: true
cluster: {window: 6, retention: 24s, archive_span: 3}
viewers: {count: 40, rewind: 0.5, depth: 60s}
watch: {reread: 1}
faults:
  - {at: 50s, do: empty-archive, to: any-region, for: 2s}
