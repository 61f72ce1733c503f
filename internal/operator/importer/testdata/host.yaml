window: 6
retention: 24s
archive_span: 3
source: {name: source, address: "127.0.0.1:6001"}
sites:
  - name: a
    encoders: [{name: a-encoder, address: "127.0.0.1:6010"}]
    stores:
      - {name: a-1, address: "127.0.0.1:6011", data: data/a-1}
      - {name: a-2, group: two, address: "127.0.0.1:6012", data: data/a-2}
  - name: b
    encoders: [{name: b-encoder, address: "127.0.0.1:6020"}]
    stores:
      - {name: b-1, address: "127.0.0.1:6021", data: data/b-1}
      - {name: b-2, group: two, address: "127.0.0.1:6022", data: data/b-2}
  - name: c
    encoders: [{name: c-encoder, address: "127.0.0.1:6030"}]
    stores:
      - {name: c-1, address: "127.0.0.1:6031", data: data/c-1}
      - {name: c-2, group: two, address: "127.0.0.1:6032", data: data/c-2}
regions:
  - name: north
    archive: {dir: archive/north, retention: 48h}
    packagers:
      - {name: north-1, viewers: "127.0.0.1:6050", address: "127.0.0.1:6051", data: data/north-1}
      - {name: north-2, group: two, viewers: "127.0.0.1:6052", address: "127.0.0.1:6053", data: data/north-2}
  - name: south
    archive: {dir: archive/south, retention: 48h}
    packagers:
      - {name: south-1, viewers: "127.0.0.1:6060", address: "127.0.0.1:6061", data: data/south-1}
      - {name: south-2, group: two, viewers: "127.0.0.1:6062", address: "127.0.0.1:6063", data: data/south-2}
ladders:
  small:
    - {name: 360p, kind: video, rate: 25, bitrate: 60k, width: 640, height: 360}
    - {name: audio, kind: audio, bitrate: 32k}
channels:
  - {name: held, ladder: small, start: 2027-01-08T12:25:36Z, archive_retention: 72h, holds: [{from: 2027-01-08T12:25:36Z, until: 2027-01-08T12:25:46Z}, {from: 2027-01-08T12:26:06Z, until: 2027-01-08T12:26:16Z}]}
  - {name: erased, ladder: small, start: 2027-01-08T12:25:36Z, end: 2027-01-08T12:26:06Z}
  - {name: moved, ladder: small, start: 2027-01-08T12:25:36Z, moves: [{to: two, from: 2027-01-08T12:25:56Z}]}
  - {name: removed, ladder: small, start: 2027-01-08T12:25:36Z, end: 2027-01-08T12:25:48Z, holds: [{from: 2027-01-08T12:25:38Z}]}
