#!/usr/bin/env bash
# Measures live lag while every region clears an archive backlog at once. No archive can be written
# for about 24 s. Arguments go to `lockstep drill`, such as: --set channels=40 --set bitrate_scale=1
set -euo pipefail
lockstep=${LOCKSTEP:-lockstep}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
cat >"$dir/backlog.yaml" <<'END'
about: Every region clears an archive backlog.
duration: 40s
channels: 400
bitrate_scale: 0.05
cluster: {archive_span: 5}
watch: {reread: 0.01}
END
"$lockstep" drill "$dir/backlog.yaml" --dir "$dir/cluster" --report "$dir/report.json" "$@" >"$dir/output" 2>&1 &
drill=$!

until [[ -d $dir/cluster/logs ]]; do kill -0 $drill && sleep 0.1; done
blocks=()
for region in north east south west; do
	mkdir -p "$dir/cluster/archive/$region"
	blocks+=("$dir/cluster/archive/$region/.partial")
done
touch "${blocks[@]}" # a file where a folder should be
sleep 28
rm "${blocks[@]}"
for _ in {1..8}; do
	sleep 2
	archived+=" $(find "$dir/cluster/archive" -name '*.idx' | wc -l)"
done
wait $drill || true
grep -E '^(Published|media|Bad slots)' "$dir/output"
echo "indexes, every 2 s from about 26 s:$archived"
python3 - "$dir/report.json" <<'END'
import json, sys
with open(sys.argv[1]) as report:
    series = json.load(report)["series"]
print("second:median/p99 lag in ms", *("{:.0f}:{median_ms}/{p99_ms}".format(s["at_s"], **s["media"]) for s in series))
END
