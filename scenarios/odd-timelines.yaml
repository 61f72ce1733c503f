about: Unusual rates, phases, epochs and segment lengths, through the loss of input and of a site.
duration: 45s
cluster:
  ladders:
    film:
      - {name: main, kind: video, rate: 24000/1001, phase: 1/300, bitrate: 200k, width: 640, height: 360}
      - {name: audio, kind: audio, rate: 11025/256, bitrate: 32k}
    fast:
      - {name: full, kind: video, rate: 120, bitrate: 300k, width: 640, height: 360}
      - {name: half, kind: video, rate: 60, bitrate: 100k, width: 320, height: 180}
      - {name: audio, kind: audio, phase: 1/100, bitrate: 32k}
  channels:
    - {name: cinema, ladder: film, segment: 4004/1000, epoch: "2020-02-29T23:59:59.5Z"}
    - {name: short, ladder: fast, segment: 1, offset: 37}
    - {name: odd, ladder: fast, segment: 1.92, epoch: "2001-09-09T01:46:40Z"}
    - {name: slated, ladder: film, slate: true}
faults:
  - {at: 4s, every: 5s, jitter: 2s, do: drop, to: [any-site, any-site], for: 300ms}
  - {at: 11s, do: drop, for: 300ms}
  - {at: 22s, jitter: 2s, do: kill, to: any-site, for: 10s}
