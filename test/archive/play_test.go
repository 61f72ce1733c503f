//go:build system

package archive_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// decode returns the timestamp of each frame that ffmpeg's decoders get out of a stream, with no complaint.
func decode(t *testing.T, file, stream string) []int64 {
	t.Helper()
	probe := exec.CommandContext(t.Context(), "ffprobe", "-v", "error", "-select_streams", stream,
		"-show_entries", "frame=pts", "-of", "default=nw=1:nk=1", file)
	var complaints bytes.Buffer
	probe.Stderr = &complaints
	output, err := probe.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffprobe %s: %v\n%s", file, err, &complaints)
	}
	var times []int64
	for field := range strings.FieldsSeq(string(output)) {
		pts, err := strconv.ParseInt(field, 10, 64)
		rig.Must(t, err)
		times = append(times, pts)
	}
	return times
}

// expectFrames checks that a file has every frame that was listed live, at its true distance from the first.
// A clip also has silence in place of the sound that was not.
func (r *recording) expectFrames(t *testing.T, file string, ch *config.Channel, track int, from, to timeline.Slot) {
	t.Helper()
	got, grid, live := decode(t, file, string(ch.Tracks[track].Kind[:1])), ch.Tracks[track].Grid, r.live(t, ch, track)
	filled := filepath.Base(file) == "clip.mp4" && ch.Tracks[track].Kind == config.Audio
	var want []int64
	for k := grid.FirstFrame(from); k < grid.FirstFrame(to); k++ {
		if live[grid.SlotOf(k)] != nil || filled && len(want) > 0 {
			want = append(want, grid.DecodeTime(k))
		}
	}
	if len(got) == 0 || !slices.EqualFunc(got, want, func(g, w int64) bool { return g-got[0] == w-want[0] }) {
		t.Errorf("%s of %s has %d frames, and should have %d at other times", ch.Tracks[track].Name, file, len(got), len(want))
	}
}

func (r *recording) testObjectsPlay(t *testing.T) {
	objects, ch := r.objects(t, inS3), r.Config.Channels[1]
	from := object.SpanEnd(ch, span, ch.First, 1)
	for track := range ch.Tracks {
		file := filepath.Join(t.TempDir(), "two-spans.mp4")
		rig.Must(t, os.WriteFile(file, slices.Concat(objects[object.InitKey(ch, track, outcome.Digest{})],
			objects[object.TrackKey(ch, track, from, from+span)], objects[object.TrackKey(ch, track, from+span, from+2*span)]), 0o600))
		r.expectFrames(t, file, ch, track, from, from+2*span)
	}
}

// The range starts in the archive, crosses a gap and ends in the stores.
func (r *recording) testClip(t *testing.T) {
	ch, file := r.Config.Channels[0], filepath.Join(t.TempDir(), "clip.mp4")
	args := []string{"clip", "--channel", ch.Name, "--start", timeOf(ch, ch.First), "--end", timeOf(ch, ch.End), "-o", file}
	output := r.Run(args...)
	t.Log(output)
	for _, want := range []string{"100%", "gap in " + ch.Tracks[0].Name, "gap in audio", "in the clip"} {
		if !strings.Contains(output, want) {
			t.Errorf("the output lacks %q", want)
		}
	}
	r.expectFrames(t, file, ch, 0, ch.First, ch.End)
	r.expectFrames(t, file, ch, len(ch.Tracks)-1, ch.First, ch.End)
	if output, err := rig.Lockstep(t, append(args, "--dir", r.Dir)...); err == nil || !strings.Contains(output, "--force") {
		t.Errorf("a second clip to the same file: %v\n%s", err, output)
	}
}
