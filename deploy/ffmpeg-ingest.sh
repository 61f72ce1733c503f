#!/usr/bin/env bash
# Feeds one site's store with a test picture and a tone, from ffmpeg, by CMAF ingest.
# The channel has 2 s slots from the Unix epoch, and the tracks 360p and audio: see docs/encoders.md.
set -euo pipefail

if (($# != 4)); then
  echo "usage: $0 https://STORE/ingest/CHANNEL RATE CA.pem SITE-ingest.pem" >&2
  exit 2
fi
url=$1 rate=$2 ca=$3 credential=$4
num=${rate%/*} den=1
[[ $rate == */* ]] && den=${rate#*/}

# first_frame NUM DEN prints the first frame of the slot at NUM/DEN frames a second.
first_frame() { echo $(((slot * 2 * $1 + $2 - 1) / $2)); }
# seconds TICKS TIMESCALE prints a time to the microsecond, which ffmpeg rounds back to the same tick.
seconds() { printf '%d.%06d' $(($1 / $2)) $(($1 % $2 * 1000000 / $2)); }

now=${EPOCHREALTIME/[.,]/}
slot=$((now / 2000000 + 1))
frame=$(first_frame "$num" "$den")
audio_frame=$(first_frame 48000 1024)
timescale=$((num < 1000 ? num * 1000 : num))
sleep "$(seconds $((slot * 2000000 - now)) 1000000)"

cmaf=cmaf+empty_moov+separate_moof+default_base_moof+frag_discont
ingest=(-f mp4 -use_editlist 0 -flush_packets 1 -rw_timeout 5000000
  -tls_verify 1 -ca_file "$ca" -cert_file "$credential" -key_file "$credential")

exec ffmpeg -nostdin -loglevel warning \
  -re -f lavfi -i "smptebars=size=640x360:rate=$rate,hue=h=n+$((frame % 360))" \
  -re -f lavfi -i sine=sample_rate=48000 \
  -map 0 -c:v libx264 -preset veryfast -tune zerolatency -threads 2 -b:v 800k -pix_fmt yuv420p \
  -g 9999 -sc_threshold 0 -forced-idr 1 \
  -force_key_frames "expr:lt(mod((n+$frame)*$den,2*$num),$den)" \
  -video_track_timescale "$timescale" -output_ts_offset "$(seconds $((frame * den)) "$num")" \
  -movflags "$cmaf+frag_keyframe" -frag_duration 200000 "${ingest[@]}" "$url/360p/stream.cmfv" \
  -map 1 -c:a aac -ac 2 -b:a 96k -output_ts_offset "$(seconds $((audio_frame * 1024)) 48000)" \
  -movflags "$cmaf+frag_every_frame" "${ingest[@]}" "$url/audio/stream.cmfa"
