//go:build system

package players

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/clip"
	"lockstep/internal/archive/clip/cliptest"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// quietFFmpeg returns what ffmpeg writes, which must have no complaint.
func quietFFmpeg(t *testing.T, input []byte, args string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.Command("ffmpeg", strings.Fields("-v error "+args+" -")...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg %s: %v: %.500s", args, err, &complaints)
	}
	return out
}

// clipOfLayouts exports a slot in each layout, with a tone from a real encoder. It returns each slot's sound as a file of its own too.
func clipOfLayouts(t *testing.T, layouts []string) (file string, sounds [][]byte) {
	ch := audience.NewChannel()
	origin, track, segments := cliptest.NewRecording(ch, strings.Repeat("x", len(layouts))), len(ch.Tracks)-1, map[string][]byte{}
	grid := ch.Tracks[track].Grid
	for i, layout := range layouts {
		n := ch.First + int64(i)
		encoded := quietFFmpeg(t, nil, "-f lavfi -i sine=r=48000:d=3 -af pan=stereo|c0=c0|c1=0.5*c0,aformat=cl="+layout+
			" -aac_pns 0 -movflags empty_moov+default_base_moof+skip_trailer -frag_duration 9M -f mp4")
		init := encoded[:bytes.Index(encoded, []byte("moof"))-4]
		parsed, err := cmaf.ParseInit(init)
		rig.Must(t, err)
		frames, err := cmaf.Samples(encoded[len(init):], parsed)
		rig.Must(t, err)
		chunk := cmaf.Chunk{DecodeTime: grid.Name(n), SampleDuration: grid.FrameTicks, FirstIsSync: true, RestAreSync: true}
		var samples []byte
		for _, frame := range frames[:grid.Frames(n)] {
			chunk.Sizes, samples = append(chunk.Sizes, frame.Size), append(samples, frame.Data...)
		}
		segment := append(cmaf.AppendChunkHeader(nil, chunk), samples...)
		segments[fmt.Sprintf("%s/%d.m4s", ch.Tracks[track].Name, grid.Name(n))] = segment
		origin.Rows[i].Tracks[track].Init = outcome.DigestOf(init)
		origin.Inits = origin.Inits.With(outcome.InitName{Track: track, Digest: outcome.DigestOf(init)}, init)
		sounds = append(sounds, slices.Concat(init, segment))
	}
	out, err := os.Create(filepath.Join(t.TempDir(), "clip.mp4"))
	rig.Must(t, err)
	_, err = clip.Export(t.Context(), clip.Request{
		Origin: &url.URL{Path: "/"}, Channel: ch.Name, End: time.Now(),
		Recordings: func(ctx context.Context, from *url.URL) (int, []byte, error) {
			segment := segments[path.Join(path.Base(path.Dir(from.Path)), path.Base(from.Path))]
			if segment != nil {
				return http.StatusOK, segment, nil
			}
			return origin.Get(ctx, from)
		},
	}, out)
	rig.Must(t, err)
	rig.Must(t, out.Close())
	return out.Name(), sounds
}

func TestAClipPlaysAcrossChangesOfItsSoundsLayout(t *testing.T) {
	t.Parallel()
	browser := launch(t)
	// For 5.1(side), ffmpeg lists the elements itself, in place of a standard layout's number.
	for _, layouts := range []string{"stereo 5.1 mono", "5.1(side) stereo"} {
		t.Run(layouts, func(t *testing.T) { playLayouts(t, browser, strings.Fields(layouts)) })
	}
}

func playLayouts(t *testing.T, browser *audience.Browser, layouts []string) {
	file, sounds := clipOfLayouts(t, layouts)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		http.ServeFile(w, r, file)
	}))
	defer site.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	v, err := browser.Watch(audience.Player{Library: "file", Manifest: "clip.mp4"}, site.URL+"/")
	rig.Must(t, err)
	rig.Must(t, v.Until(ctx, `document.querySelector("video").ended || document.querySelector("video").error !== null`))
	var failure string
	rig.Must(t, v.Evaluate(`document.querySelector("video").error?.message ?? ""`, &failure))
	_, err = v.Stop()
	if failure != "" || err != nil {
		t.Fatalf("Chromium says %q: %v", failure, err)
	}
	expectSameSound(t, file, layouts, sounds)
}

// expectSameSound checks that each slot decodes to the very samples that it has alone, in the same channels. A slot's first frame is
// left out, since it overlaps with the frame before.
func expectSameSound(t *testing.T, file string, layouts []string, sounds [][]byte) {
	const frameBytes = 1024 * 2 * 2
	at := 0
	for i, sound := range sounds {
		front := "-af pan=stereo|c0=FL|c1=FR -f s16le"
		if layouts[i] == "mono" {
			front = "-af pan=stereo|c0=FC|c1=FC -f s16le"
		}
		alone, whole := quietFFmpeg(t, sound, "-f mp4 -i - "+front), quietFFmpeg(t, nil, "-i "+file+" "+front)
		if slices.Max(alone) == 0 || !bytes.HasPrefix(whole[at+frameBytes:], alone[frameBytes:]) {
			t.Errorf("the sound of slot %d has changed", i)
		}
		at += len(alone)
	}
}
