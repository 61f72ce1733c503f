package watch

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"

	"lockstep/audit/record"
)

// lookAt decodes a feed's video segment, and records the number that each picture shows.
func (w *watcher) lookAt(ctx context.Context, s sample) {
	ch := w.cluster.Channels[s.Channel]
	track := ch.Tracks[s.Track]
	if !ch.Feed || track.Kind != "video" {
		return
	}
	e := record.Exchange{Node: w.packager(s.region, s.Channel), Channel: s.Channel, Track: s.Track}
	body := w.get(ctx, w.others, &e, fmt.Sprintf("/live/%s/%s/%d.m4s", ch.Name, track.Name, s.Name))
	if body == nil {
		return // the other reads of this segment are judged for that
	}
	file, err := w.playable(ctx, "/live", e, s.Init, body)
	if err != nil {
		return
	}
	var complaints bytes.Buffer
	decoder := exec.Command("ffmpeg", "-v", "error", "-threads", "1", "-i", "-", "-fps_mode", "passthrough",
		"-vf", fmt.Sprintf("setpts=N/25/TB,format=gray,scale=%d:1:flags=area", record.Bars), "-f", "rawvideo", "-")
	decoder.Stdin, decoder.Stderr = bytes.NewReader(file), &complaints
	pixels, err := decoder.Output()
	if err != nil {
		complaints.WriteString(err.Error())
	}
	p := record.Pictures{Channel: s.Channel, Track: s.Track, Slot: s.Slot, Numbers: readBars(pixels), Problem: complaints.String()}
	w.out.Add(func(r *record.Record) { r.Pictures = append(r.Pictures, p) })
}

// readBars takes one pixel for each stripe of each picture.
func readBars(pixels []byte) []int32 {
	numbers := make([]int32, len(pixels)/record.Bars)
	for i, shade := range pixels[:len(numbers)*record.Bars] {
		numbers[i/record.Bars] |= int32(shade>>7) << (i % record.Bars)
	}
	return numbers
}
