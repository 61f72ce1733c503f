#!/usr/bin/env bash
# Sends a test picture and a tone to one site's store by CMAF ingest, as an outside encoder would. The channel has 2 s slots
# from the Unix epoch, and the tracks 360p and audio: see docs/encoders.md. FFMPEG names another ffmpeg than the one on PATH.
# For a channel with low-latency parts, PART is their length in seconds, as in the cluster file: 1/2 or 1.
set -euo pipefail

if (($# == 6)); then
  echo "this script no longer takes a feed; give the channel a feed.input, and lockstep encoder makes it: see docs/feeds.md" >&2
  exit 2
elif (($# != 4)); then
  echo "usage: $0 https://STORE/ingest/CHANNEL RATE CA.pem SITE-ingest.pem" >&2
  echo "RATE is the pictures' frames a second." >&2
  exit 2
fi
url=$1 rate=$2 ca=$3 credential=$4
num=${rate%/*} den=1
[[ $rate == */* ]] && den=${rate#*/}

# Every part starts with a keyframe. With no parts, every slot does.
part=${PART:-2} part_den=1
[[ $part == */* ]] && part_den=${part#*/}
part_num=${part%/*}
if [[ ! $part =~ ^[1-9][0-9]*(/[1-9][0-9]*)?$ ]] || ((2 * part_den % part_num)); then
  echo "PART must be a fraction of seconds that divides 2, such as 1/2, and is $part" >&2
  exit 2
fi
# Another site's part may follow this one's, so each keyframe then brings the parameter sets.
repeat_headers=${PART:+1}

# It starts a few frames before the next slot, which is then whole. The offset is that frame's time since the epoch, in 90 kHz ticks.
now=${EPOCHREALTIME/[.,]/}
slot=$((now / 2000000 + 1))
frame=$(((slot * 2 * num + den - 1) / den - 4))
offset=$((frame * den * 90000 / num))
wait=$((offset * 100 / 9 - now))
((wait <= 0)) || sleep "$((wait / 1000000)).$(printf %06d $((wait % 1000000)))"

# ffmpeg counts a keyframe rule's time from the first frame that it encodes.
keyframes="expr:lt(mod((round(t*$num/$den)+$frame)*$((den * part_den)),$((part_num * num))),$((den * part_den)))"
video="settb=$den/$num,setpts=N+$frame"
# Sound starts on the epoch's grid of 1,024 samples.
audio="aformat=channel_layouts=stereo,asettb=1/48000,asetpts=N+$((offset * 8 / 15 / 1024 * 1024))"

# A fragment holds one picture, so that none waits, or four frames of sound, whose headers would outweigh one.
ingest=(-f mp4 -use_editlist 0 -flush_packets 1 -rw_timeout 5000000
  -movflags cmaf+empty_moov+separate_moof+default_base_moof+frag_discont
  -tls_verify 1 -ca_file "$ca" -cert_file "$credential" -key_file "$credential")

# Each upload names its run, so that the store never takes its bytes for another's.
run=$now-$RANDOM$RANDOM

exec "${FFMPEG:-ffmpeg}" -nostdin -loglevel warning -copyts -threads 1 \
  -re -f lavfi -i "smptebars=size=640x360:rate=$rate,hue=h=n+$((frame % 360))[out0];sine=sample_rate=48000[out1]" \
  -map 0:v:0 -vf "$video" -fps_mode passthrough -enc_time_base "$den/$num" \
  -c:v libx264 -preset veryfast -tune zerolatency -threads 2 -b:v 800k -pix_fmt yuv420p \
  -g 9999 -sc_threshold 0 -forced-idr 1 -force_key_frames "$keyframes" -x264-params "repeat-headers=${repeat_headers:-0}" \
  -video_track_timescale $((num < 1000 ? num * 1000 : num)) -frag_duration 1 "${ingest[@]}" \
  -headers "Lockstep-Run: $run-pictures"$'\r\n' "$url/360p/stream.cmfv" \
  -map 0:a:0 -af "$audio" -c:a aac -b:a 96k -frag_duration 85000 "${ingest[@]}" \
  -headers "Lockstep-Run: $run-sound"$'\r\n' "$url/audio/stream.cmfa"
