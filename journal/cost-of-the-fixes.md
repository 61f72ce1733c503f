# What a round of fixes cost

`5644fa9` has 80 commits more than `b2b56f3`, a round of bug fixes. It ran one drill in turn with that commit, and with the first
release, `87e0ef2`. No run had a bad slot, a gap or a refused request.

**Against the code before the fixes**, median lag moved by 2 ms at most. The stores wrote 1.6% more by the kernel's count, in ranges
that do not overlap. The median of processor time rose 6% in stores and 4% in packagers, but those ranges overlap, so three runs do not settle it.
One run after the fixes had a worst lag of 616 ms, 0.6 s into the drill.

**Against the first release**, stores took 0.71 of the processor time and wrote 0.89 of the bytes, and packagers took the same time.
Median lag fell from 174 to 155 ms, and through the loss from 322 to 191. **The steady tail is worse:** p99 rose from 195 to 300 ms, and
p99.9 from 287 to 330. `b2b56f3` has that tail too.

**Later fixes changed little.** At `62c9cb5`, against the first release again, stores took 0.71 of the processor time and wrote 0.87 of the bytes by their own count. The steady p99 was 301 ms, against 198.
At `d7f2bbe` those figures were 0.76, 0.87, and 301 ms against 195. Packagers then took 1.15 times the first release's processor time, in ranges that do not overlap; their own seconds were as at `62c9cb5`.
At `d24e930` they were 0.66, 0.87, and 306 ms against 196, and packagers took 0.97.
At `75b362f` they were 0.71, 0.87, and 318 ms against 204, and packagers took 1.13, in ranges that overlap. The host kept three of those six runs waiting for processors, so they say less.

## Method

One virtual AMD EPYC machine with 32 cores, 125 GiB and ext4 ran nothing else, though its host had other tenants. Each comparison had a fresh one.
Go was 1.26.8. The two commits ran in turn, the older first, three times each with no warm-up. Each ran under its own drill and judge.

```sh
cat > loss.yaml <<EOF
seed: 7
duration: 75s
channels: 50
bitrate_scale: 0.1
differ: true
dropouts: true
cluster: {retention: 40s, archive_span: 10}
viewers: {count: 200}
watch: {reread: 0.01}
faults: [{at: 30s, jitter: 2s, do: cut, to: ashford, for: 25s}]
EOF
commits="b2b56f3 5644fa9"    # or "87e0ef2 5644fa9"
for c in $commits; do
  mkdir -p $c && git archive $c | tar -x -C $c
  (cd $c && CGO_ENABLED=0 go build -o lockstep ./cmd/lockstep)
done
for run in 1 2 3; do for c in $commits; do
  $c/lockstep drill loss.yaml --report R.json > out.txt 2>&1
  jq -c '{bad_slots, steady: .lag.steady_media, loss: .lag.fault_window_media} + (.cost | del(.nodes))' R.json
done; done
```

## Every run

Lag is in ms: median, p99, p99.9 and worst. The loss is the 25 s for which Ashford is silent and 10 s more, with 20,400 samples; the steady
part has about 24,500. Processor time is in seconds, over all nodes of a role. Writes are the stores', in MB, for about 750 MB published.

| Commit | Run | Bad slots | Steady lag | Lag through the loss | Stores | Packagers | Written: own count; kernel's |
|---|---|---|---|---|---|---|---|
| `b2b56f3` | 1 | 0 | 157, 312, 323, 324 | 192, 306, 340, 348 | 45.9 | 42.0 | 2,752; 2,790 |
| | 2 | 0 | 154, 302, 345, 353 | 191, 307, 343, 353 | 41.2 | 43.5 | 2,756; 2,794 |
| | 3 | 0 | 155, 305, 318, 322 | 190, 303, 346, 347 | 42.3 | 44.9 | 2,731; 2,769 |
| `5644fa9` | 1 | 0 | 156, 304, 341, 616 | 193, 307, 348, 397 | 44.7 | 45.2 | 2,747; 2,820 |
| | 2 | 0 | 157, 298, 310, 312 | 193, 306, 345, 346 | 45.5 | 46.1 | 2,764; 2,835 |
| | 3 | 0 | 155, 300, 313, 327 | 193, 307, 338, 347 | 43.1 | 42.6 | 2,793; 2,866 |

| Commit | Run | Bad slots | Steady lag | Lag through the loss | Stores | Packagers | Written: own count; kernel's |
|---|---|---|---|---|---|---|---|
| `87e0ef2` | 1 | 0 | 173, 195, 287, 296 | 324, 368, 385, 395 | 63.7 | 40.6 | 3,166; 3,166 |
| | 2 | 0 | 174, 193, 274, 293 | 322, 389, 529, 564 | 60.4 | 44.1 | 3,191; 3,191 |
| | 3 | 0 | 175, 197, 289, 300 | 322, 410, 505, 541 | 61.7 | 45.1 | 3,161; 3,161 |
| `5644fa9` | 1 | 0 | 155, 300, 320, 326 | 190, 322, 346, 350 | 43.8 | 44.0 | 2,747; 2,819 |
| | 2 | 0 | 155, 300, 335, 338 | 192, 305, 346, 351 | 43.7 | 43.4 | 2,745; 2,818 |
| | 3 | 0 | 157, 302, 330, 343 | 191, 308, 365, 436 | 45.0 | 44.9 | 2,781; 2,852 |

| Commit | Run | Bad slots | Steady lag | Lag through the loss | Stores | Packagers | Written: own count; kernel's |
|---|---|---|---|---|---|---|---|
| `87e0ef2` | 1 | 0 | 178, 209, 284, 297 | 324, 371, 412, 447 | 69.8 | 45.0 | 3,151; 3,151 |
| | 2 | 0 | 174, 198, 279, 300 | 323, 397, 417, 440 | 63.5 | 44.0 | 3,188; 3,188 |
| | 3 | 0 | 174, 195, 302, 377 | 323, 406, 505, 541 | 62.3 | 45.8 | 3,178; 3,178 |
| `62c9cb5` | 1 | 0 | 157, 301, 321, 379 | 192, 305, 332, 339 | 45.0 | 46.5 | 2,762; 2,834 |
| | 2 | 0 | 156, 298, 321, 323 | 191, 318, 340, 352 | 44.3 | 44.3 | 2,752; 2,822 |
| | 3 | 0 | 156, 305, 319, 322 | 192, 304, 346, 348 | 45.7 | 45.2 | 2,775; 2,849 |

| Commit | Run | Bad slots | Steady lag | Lag through the loss | Stores | Packagers | Written: own count; kernel's |
|---|---|---|---|---|---|---|---|
| `87e0ef2` | 1 | 0 | 173, 194, 282, 291 | 323, 393, 408, 415 | 61.4 | 39.8 | 3,160; 3,161 |
| | 2 | 0 | 173, 198, 283, 295 | 321, 385, 424, 441 | 58.0 | 40.1 | 3,195; 3,195 |
| | 3 | 0 | 174, 195, 293, 311 | 323, 399, 409, 410 | 59.3 | 42.4 | 3,154; 3,154 |
| `d7f2bbe` | 1 | 0 | 155, 301, 313, 322 | 193, 307, 349, 349 | 45.5 | 47.4 | 2,749; 2,817 |
| | 2 | 0 | 157, 304, 315, 319 | 192, 305, 347, 355 | 44.8 | 46.0 | 2,752; 2,823 |
| | 3 | 0 | 154, 297, 308, 325 | 192, 303, 346, 353 | 43.8 | 43.9 | 2,786; 2,860 |

| Commit | Run | Bad slots | Steady lag | Lag through the loss | Stores | Packagers | Written: own count; kernel's |
|---|---|---|---|---|---|---|---|
| `87e0ef2` | 1 | 0 | 178, 251, 309, 376 | 326, 409, 413, 415 | 68.3 | 45.0 | 3,185; 3,185 |
| | 2 | 0 | 174, 196, 291, 318 | 325, 363, 406, 441 | 64.9 | 45.5 | 3,182; 3,183 |
| | 3 | 0 | 173, 196, 301, 320 | 324, 396, 430, 465 | 58.8 | 42.0 | 3,138; 3,138 |
| `d24e930` | 1 | 0 | 155, 306, 318, 342 | 191, 303, 342, 346 | 43.1 | 43.8 | 2,749; 2,819 |
| | 2 | 0 | 156, 311, 360, 361 | 192, 308, 341, 353 | 42.8 | 43.1 | 2,775; 2,848 |
| | 3 | 0 | 155, 296, 323, 324 | 196, 310, 339, 356 | 46.7 | 45.8 | 2,809; 2,881 |

| Commit | Run | Bad slots | Steady lag | Lag through the loss | Stores | Packagers | Written: own count; kernel's | Waited for the host, s |
|---|---|---|---|---|---|---|---|---|
| `87e0ef2` | 1 | 0 | 175, 204, 293, 310 | 322, 394, 415, 416 | 66.8 | 43.7 | 3,113; 3,113 | 2 |
| | 2 | 0 | 174, 195, 283, 299 | 322, 377, 423, 437 | 61.9 | 43.5 | 3,150; 3,150 | 2 |
| | 3 | 0 | 359, 798, 827, 925 | 497, 909, 944, 957 | 93.2 | 65.9 | 3,307; 3,308 | 734 |
| `75b362f` | 1 | 0 | 157, 302, 319, 487 | 193, 306, 343, 348 | 43.7 | 45.3 | 2,776; 2,849 | 1 |
| | 2 | 0 | 172, 318, 366, 392 | 205, 393, 449, 455 | 47.4 | 49.5 | 2,744; 2,811 | 109 |
| | 3 | 0 | 174, 699, 804, 875 | 194, 315, 362, 363 | 51.8 | 60.5 | 2,748; 2,813 | 314 |

The kernel counts 71 to 73 MB more than the stores do at `5644fa9`, 38 at `b2b56f3` and under 1 at `87e0ef2`. The cause was not looked for.

This is one seed and one kind of loss, at a tenth of the real bitrate, on one machine. It says nothing of the [full-size runs](full-size-runs.md).
