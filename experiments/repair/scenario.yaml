about: The reference load's delays and drop-outs, with few viewers, for comparing repair policies.
duration: 36s
channels: 60
dropouts: true
viewers: {count: 0}
watch: {playlists: 0.34, reread: 0}
