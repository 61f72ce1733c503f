version: 1
window: 6
retention: 30s
archive_span: 5
source: {name: source, address: '127.0.0.1:11300', seed: 1}
sites:
  - name: ashford
    input: {delay: 40ms, jitter: 20ms}
    encoders:
      - {name: ashford-encoder, address: '127.0.0.1:11301', differ: false}
    stores:
      - {name: ashford-store, address: '127.0.0.1:11304', data: data/ashford, max_disk: 256MiB}
  - name: brennan-point
    input: {delay: 90ms, jitter: 20ms}
    encoders:
      - {name: brennan-point-encoder, address: '127.0.0.1:11302', differ: false}
    stores:
      - {name: brennan-point-store, address: '127.0.0.1:11305', data: data/brennan-point, max_disk: 256MiB}
  - name: coralline
    input: {delay: 180ms, jitter: 20ms}
    encoders:
      - {name: coralline-encoder, address: '127.0.0.1:11303', differ: false}
    stores:
      - {name: coralline-store, address: '127.0.0.1:11306', data: data/coralline, max_disk: 256MiB}
regions:
  - name: north
    archive: {dir: archive/north}
    packagers:
      - {name: north-packager, viewers: '127.0.0.1:11307', address: '127.0.0.1:11308', data: data/north}
  - name: south
    archive: {dir: archive/south}
    packagers:
      - {name: south-packager, viewers: '127.0.0.1:11309', address: '127.0.0.1:11310', data: data/south}
ladders:
  l:
    - {name: v, kind: video, rate: 25, bitrate: 8k, width: 640, height: 360}
    - {name: audio, kind: audio, bitrate: 4k}
channels:
  - {name: ch001, ladder: l, start: '2027-01-06T06:43:10Z'}
  - {name: ended, ladder: l, start: '2027-01-06T06:43:10Z', end: '2027-01-06T06:43:26Z'}
