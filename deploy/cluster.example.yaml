# One file describes a whole cluster, and gives it its first plan. This example runs on one
# machine: copy it to an empty folder, and there run `lockstep up --config cluster.example.yaml`.
# Values shown for optional keys are the defaults unless the comment says otherwise. Relative paths
# start from this file's folder. Times are RFC 3339, with a zone.
version: 1
credentials: certs    # ca.pem and each node's <name>.pem; `lockstep certs issue` fills it

window: 10            # slots in a live manifest
max_source_skew: 2m   # how far a source's timestamps may be from a host's clock
repair_after: 250ms   # how long a site waits for a second matching copy before it moves bytes
standby: false        # true: when encoders differ, the third site also streams both others' bytes
wait_for_site: 5m     # how long old slots wait for a site that may have their only copy
retention: 10m        # how long stores keep a segment that two regions have archived
archive_span: 30      # slots in one archive object

# The simulator of contribution feeds. Leave it out if real encoders feed every channel.
source: {name: source, address: "127.0.0.1:8001", seed: 1}

# Exactly three sites. Their names and order never change. One may have `tiebreaker: true` in place of encoders.
sites:
  - name: ashford
    # What the path from the simulator does to frames; by default, nothing. loss, duplicate and
    # reorder are probabilities for each frame.
    input: {delay: 40ms, jitter: 20ms, loss: 0, duplicate: 0, reorder: 0, dropout: 300ms, dropout_every: 10m}
    # drain_from: 2030-06-01T18:00:00Z   # from then on this site's pictures are the last choice
    encoders:                            # for a feed, or the simulator's frames; channels are spread over them
      - name: ashford-encoder-1
        address: 127.0.0.1:8010          # UDP, for frames
        differ: false                    # true makes bytes unlike any other site's, as real encoders do
        keep: 3m                         # how long it holds in memory a segment that no store has taken
        # data: data/ashford-encoder-1   # where it saves those
        # beside: ashford-store-1        # feed that store's channels
    stores:                              # the site's channels are spread over them
      - name: ashford-store-1
        address: 127.0.0.1:8011          # where the other nodes reach it
        listen: 127.0.0.1:8011           # where it listens; the default is address
        data: data/ashford-store-1
        max_disk: 10GiB                  # the default is the whole file system
        group: default                   # encoders, packagers and channels have this key too
        # from: 2030-06-01T18:00:00Z     # it votes on slots that start at or after this time
        # until: 2031-06-01T18:00:00Z    # and before this one
  - name: brennan-point
    input: {delay: 90ms, jitter: 20ms}
    encoders:
      - {name: brennan-point-encoder-1, address: "127.0.0.1:8020"}
    stores:
      - {name: brennan-point-store-1, address: "127.0.0.1:8021", data: data/brennan-point-store-1}
  - name: coralline
    input: {delay: 180ms, jitter: 20ms}
    encoders:
      - {name: coralline-encoder-1, address: "127.0.0.1:8030"}
    stores:
      - {name: coralline-store-1, address: "127.0.0.1:8031", data: data/coralline-store-1}

# One region or more. Each serves every channel and records it.
regions:
  - name: north
    url: http://127.0.0.1:8040           # if given, manifests list it as a backup for players
    archive:
      dir: archive/north                 # shared by the region's packagers
      # s3: {endpoint: "https://s3.example.net", region: eu-west-1, bucket: recordings, prefix: north}
      retention: 1h                      # the default, 0, deletes nothing
    packagers:
      - name: north-packager-1
        viewers: 127.0.0.1:8040          # HLS and DASH; ":8040" listens on every interface
        address: 127.0.0.1:8041          # mutual TLS, for operators and other packagers
        data: data/north-packager-1      # its spool, and its share of the plan
        cache: 1GiB                      # segments kept in memory
        # viewer_cert: tls/fullchain.pem # these two turn on TLS for viewers
        # viewer_key: tls/key.pem
  - name: south
    url: http://127.0.0.1:8050
    archive: {dir: archive/south, retention: 1h}
    packagers:
      - {name: south-packager-1, viewers: "127.0.0.1:8050", address: "127.0.0.1:8051", data: data/south-packager-1}

# A ladder is a named list of up to 16 tracks. rate is frames a second, as an exact number. Optional:
# phase (seconds from the epoch to frame 0), timescale (ticks a second), peak_bitrate, and for audio
# language and role.
ladders:
  sport:
    - {name: 720p, kind: video, rate: 60000/1001, bitrate: 450k, width: 1280, height: 720}
    - {name: 360p, kind: video, rate: 30000/1001, bitrate: 110k, width: 640, height: 360}
    - {name: audio, kind: audio, bitrate: 32k}   # rate 375/8 and timescale 48000: AAC at 48 kHz
  studio:
    - {name: 720p, kind: video, rate: 25, bitrate: 300k, width: 1280, height: 720}
    - {name: audio, kind: audio, bitrate: 32k}

# docs/configuration.md has the rest of a channel's keys.
channels:
  - name: match-1
    ladder: sport
    start: 2026-01-01T00:00:00Z          # its first slot is the first that starts at or after this time
    # end: 2030-06-01T20:00:00Z          # its slots start before this time
    epoch: 1970-01-01T00:00:00Z          # slot N starts at epoch + N × segment
    segment: 2                           # seconds, as an exact number such as 1.92 or 2002/1000
    offset: 0                            # seconds added to the source's timestamps
    external: false                      # true if real encoders feed it by CMAF ingest
    # feed: {input: "udp://239.1.1.1:5000"}   # the sites' encoders make it from MPEG-TS: see docs/feeds.md
    slate: false                         # true fills a lost slot with a slate in place of a gap
    order: [ashford, brennan-point, coralline]   # whose pictures to prefer; without it, channels are spread over the sites
    # distrust:                          # never publish this site's own pictures in these slots
    #   - {site: coralline, from: 2030-06-01T18:00:00Z, until: 2030-06-01T19:00:00Z}
    # changes:                           # from these times, another ladder (tracks match by name) or slate
    #   - {from: 2030-06-01T18:00:00Z, ladder: sport, slate: true}
  - {name: news, ladder: studio, start: "2026-01-01T00:00:00Z"}
