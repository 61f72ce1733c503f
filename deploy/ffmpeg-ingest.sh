#!/usr/bin/env bash
# Encodes an MPEG-TS feed with ffmpeg, and sends it to one site's store by CMAF ingest. With no feed
# it sends a test picture and a tone. The channel has 2 s slots from the Unix epoch, and the tracks
# 360p and audio: see docs/encoders.md. FFMPEG names another ffmpeg than the one on PATH, and a feed also needs
# ffprobe. For a channel with low-latency parts, PART is their length in seconds, as in the cluster file: 1/2 or 1.
set -euo pipefail

if (($# != 4 && $# != 6)); then
  echo "usage: $0 https://STORE/ingest/CHANNEL RATE CA.pem SITE-ingest.pem [udp://HOST:PORT OFFSET]" >&2
  echo "RATE is the feed's frames a second. OFFSET is the time since 1970 less the feed's PTS, in 90 kHz ticks." >&2
  exit 2
fi
url=$1 rate=$2 ca=$3 credential=$4 feed=${5-} offset=${6-}
if [[ $feed ]] && ! command -v ffprobe >/dev/null; then
  echo "a feed needs ffprobe on PATH, which comes with ffmpeg" >&2
  exit 2
fi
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

# first_frame SLOT NUM DEN prints the number of a slot's first frame at NUM/DEN frames a second.
first_frame() { echo $((($1 * 2 * $2 + $3 - 1) / $3)); }

# end_at_new_format PID reads the feed's pictures, and ends that ffmpeg when they state another shape or colour.
# ffmpeg writes those once, into its init segment. What pictures leave unstated is no change, and the first
# pictures count as 16:9 in SDR unless they say otherwise.
end_at_new_format() {
  local line first_shape='' first_light='' first_matrix='' shape light matrix
  while read -r line; do
    [[ $line =~ width=([0-9]+).*height=([1-9][0-9]*) ]] || continue
    local width=${BASH_REMATCH[1]} height=${BASH_REMATCH[2]}
    shape=${first_shape:-1778} light=${first_light:-sdr} matrix=$first_matrix # a shape is in thousandths
    [[ $line =~ sample_aspect_ratio=([1-9][0-9]*):([1-9][0-9]*) ]] && shape=$((1000 * width * BASH_REMATCH[1] / (height * BASH_REMATCH[2])))
    [[ $line =~ color_space=(bt709|bt470bg|smpte170m|bt2020nc) ]] && matrix=${BASH_REMATCH[1]/smpte170m/bt470bg} light=sdr
    [[ $line == *color_primaries=bt2020* ]] && light=wide
    [[ $line =~ color_transfer=(smpte2084|arib-std-b67) ]] && light=${BASH_REMATCH[1]}
    [[ $first_shape ]] || first_shape=$shape first_light=$light first_matrix=$matrix
    # 720 columns pass for the 704 that make 16:9.
    if ((25 * (shape - first_shape) > first_shape || 25 * (first_shape - shape) > first_shape)) ||
      [[ $light != "$first_light" || $first_matrix && $matrix != "$first_matrix" ]]; then
      echo "the feed's pictures have changed their shape or colour, so ffmpeg starts again" >&2
      kill -USR1 "$1"
      return
    fi
  done < <(
    ffprobe -v quiet -threads 1 -nofind_stream_info -skip_frame noref -skip_loop_filter all -of compact \
      -show_entries frame=width,height,sample_aspect_ratio,color_space,color_primaries,color_transfer - || cat >/dev/null
  )
}

# end_if_late PID ANCHOR reads the number of the feed's first frame. That ffmpeg would drop all up to its anchor, so if
# the source is later than was reckoned with, it is ended and the next is told by how much.
end_if_late() {
  local line
  read -r line && [[ $line =~ pts:([0-9]+) ]] && ((BASH_REMATCH[1] <= $2)) || return 0
  local seconds=$((EPOCHSECONDS - BASH_REMATCH[1] * den / num + 1))
  echo "the feed is up to $seconds s behind this host's clock, so ffmpeg starts again" >&2
  echo "$seconds" >&"$tell_lateness"
  kill -USR1 "$1"
}

# encode becomes ffmpeg, so it is run in a process of its own.
encode() {
  now=${EPOCHREALTIME/[.,]/}
  slot=$(((now / 1000000 - late) / 2))
  if [[ $feed ]]; then
    # A packet that lost some of its bytes is dropped, and so is a picture that does not decode. Without
    # igndts, a few losses make ffmpeg place pictures by their DTS, which moves a keyframe across the hole.
    input=(-fflags +discardcorrupt+igndts -err_detect explode -analyzeduration 1000000 -rw_timeout 5000000 -f mpegts -i "$feed")
    # Stores wait for an encoder that is silent and connected, so it must hang up when its feed stops. UDP ignores rw_timeout.
    [[ $feed != udp://* ]] || input=(-timeout 3000000 "${input[@]}")
  else
    # It starts a few frames before the next slot, which is then whole.
    frame=$(($(first_frame $((slot + 1)) "$num" "$den") - 4))
    offset=$((frame * den * 90000 / num))
    wait=$((offset * 100 / 9 - now))
    ((wait <= 0)) || sleep "$((wait / 1000000)).$(printf %06d $((wait % 1000000)))"
    input=(-re -f lavfi -i "smptebars=size=640x360:rate=$rate,hue=h=n+$((frame % 360))[out0];sine=sample_rate=48000[out1]")
  fi

  # The feed's own timestamps place every frame, so that all sites show the same picture in it. The
  # host's clock only picks the turn of the 33-bit counter.
  on_epoch="PTS+$offset+round((time(0)*90000-PTS-$offset)/2^33)*2^33"

  # ffmpeg counts a keyframe rule's time from the first frame that it encodes, whichever that is. So
  # that frame is moved back to a known place, in a slot that is over.
  anchor=$(first_frame $((slot - 1)) "$num" "$den")
  keyframes="expr:lt(mod((round(t*$num/$den)+$anchor)*$((den * part_den)),$((part_num * num))),$((den * part_den)))"

  # Nothing may hide a loss. Pictures are dropped from a missing one to the feed's next keyframe, since
  # the decoder guesses at those. The slots are then short here, and another site's copy is published.
  video="settb=1/90000,setpts='$on_epoch',settb=$den/$num"
  [[ $feed != *://* ]] || video+=",metadata=add:key=first:value=1:enable='not(n)',metadata=print:key=first:direct=1:file='pipe\:4'"
  video+=",select='gt(pts,$anchor)*st(0,if(key,1,eq(pts-prev_pts,1)*ld(0)))',setpts='if(N,PTS,$anchor)',scale=640:360"

  # At a change of the sound's layout or rate, ffmpeg builds its filters anew and drops what they hold. So the
  # first ffmpeg only mixes it to one form, which holds no frame back, and a second one encodes it.
  #
  # ffmpeg 5.1 takes the first frame of MPEG audio at a new rate for one of the old, and scales its timestamp by
  # their ratio. Such a frame is known by following the one before once that is undone. If the change came while
  # ffmpeg probed the feed, it is the very first, so that one is dropped if it is far from the present.
  repaired=PTS
  for hz in 16000 22050 24000 32000 44100 48000 SR; do
    repaired="if(lt(abs(PTS*SR/$hz-PREV_INPTS-S/SR/TB),4500),PTS*SR/$hz,$repaired)"
  done
  mix=(-af "asettb=1/90000,asetpts='$repaired',asetpts='$on_epoch',aformat=channel_layouts=stereo:sample_rates=48000")
  mix+=(-bsf:a "noise=amount=0:drop=not(n)*gt(abs(pts*tb-$((slot * 2)))\\,10)")

  # Sound must be padded across a hole, to stay on the grid of 1,024 samples. A third channel of ones
  # shows which frames have padding in them, and those are dropped again.
  audio="aformat=channel_layouts=stereo,aeval='val(0)|val(1)|1':c=2.1"
  # The first frame is moved back onto the grid, and counts as padding.
  audio+=",volume=0:enable='not(n)',asettb=1/48000,asetpts='if(N,PTS,(floor(PTS/1024)-1)*1024)'"
  audio+=",aresample=48000:async=1:min_hard_comp=0.01"
  audio+=",asetnsamples=1024,astats=metadata=1:reset=1:measure_overall=none:measure_perchannel=Min_level"
  audio+=",ametadata=select:key=lavfi.astats.3.Min_level:value=0.5:function=greater,pan=stereo|c0=c0|c1=c1"

  # A fragment holds one picture, so that none waits, or four frames of sound, whose headers would outweigh one.
  ingest=(-f mp4 -use_editlist 0 -flush_packets 1 -rw_timeout 5000000
    -movflags cmaf+empty_moov+separate_moof+default_base_moof+frag_discont
    -tls_verify 1 -ca_file "$ca" -cert_file "$credential" -key_file "$credential")

  # Each ffmpeg names its run, so that the store never takes its bytes for another's.
  run=$now-$RANDOM$RANDOM

  # Each of the two ends when the other does. The pictures' filters are not built anew at a change of size, which
  # scale follows by itself, since they would move another frame back.
  ffmpeg=("${FFMPEG:-ffmpeg}" -nostdin -loglevel warning -copyts -threads 1)
  pid=$BASHPID watched=()
  if [[ $feed ]]; then
    exec 3> >(end_at_new_format "$pid") 4> >(end_if_late "$pid" "$anchor"; cat >/dev/null)
    watched=(-map 0:v:0 -c copy -f data -flush_packets 1 pipe:3)
  fi
  exec "${ffmpeg[@]}" -reinit_filter:v 0 "${input[@]}" "${watched[@]}" \
    -map 0:v:0 -vf "$video" -fps_mode passthrough -enc_time_base "$den/$num" \
    -c:v libx264 -preset veryfast -tune zerolatency -threads 2 -b:v 800k -pix_fmt yuv420p \
    -g 9999 -sc_threshold 0 -forced-idr 1 -force_key_frames "$keyframes" -x264-params "repeat-headers=${repeat_headers:-0}" \
    -video_track_timescale $((num < 1000 ? num * 1000 : num)) -frag_duration 1 "${ingest[@]}" \
    -headers "Lockstep-Run: $run-pictures"$'\r\n' "$url/360p/stream.cmfv" \
    -map 0:a:0 "${mix[@]}" -c:a pcm_f32le -f nut -flush_packets 1 pipe:1 > >(
      exec "${ffmpeg[@]}" -probesize 32 -guess_layout_max 0 -f nut -i pipe:0 \
        -af "$audio" -c:a aac -b:a 96k -frag_duration 85000 "${ingest[@]}" \
        -headers "Lockstep-Run: $run-sound"$'\r\n' "$url/audio/stream.cmfa"
    )
}

# await_feed returns at the feed's next packet.
await_feed() { exec ffprobe -v error -nofind_stream_info -read_intervals %+#1 -show_packets -f data "$feed" >/dev/null; }

# run calls a function in a process of its own, and sets status.
run() {
  # If this script is ended, even by SIGKILL, the pipe closes with no second line and the child is ended too.
  # The child names itself, so that it is never without the guard.
  exec {guard}> >(trap '' INT TERM; read -r child && ! read -r && kill -KILL "$child" 2>/dev/null)
  {
    echo "$BASHPID" >&"$guard"
    exec {guard}>&-
    "$1"
  } &
  status=0
  wait "$!" 2>/dev/null || status=$?
  echo >&"$guard"
  exec {guard}>&-
}

# A child tells the source's lateness through a file that has no name.
notes=$(mktemp)
exec {tell_lateness}>"$notes" {hear_lateness}<"$notes"
rm "$notes"

failures=0 late=0
while :; do
  SECONDS=0
  run encode
  ! read -r -u "$hear_lateness" || late=$REPLY
  # A file would only come to the same change again.
  [[ $status == $((128 + $(kill -l USR1))) && $feed == *://* ]] && continue
  # ffmpeg ends well when a UDP feed stops, and fails if its probe finds no keyframe. So only many quick failures in a row are final.
  failures=$((status == 0 || SECONDS > 10 ? 0 : failures + 1))
  [[ $feed == udp://* && $failures -lt 10 ]] || exit "$status"
  echo "waiting for the feed" >&2
  run await_feed
done
