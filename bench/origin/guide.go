package main

import (
	"bytes"
	"fmt"
	"math"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

const zipfExponent = 1.1

// playlist is one track, and the newest slot that any viewer has been shown of it.
type playlist struct {
	ch     *config.Channel
	track  *config.Track
	folder string
	path   string
	newest atomic.Int64
}

// guide is every playlist, with the channels' popularity.
type guide struct {
	playlists []*playlist
	shares    []float64 // cumulative
}

func newGuide(channels []*config.Channel) *guide {
	g, total := &guide{}, 0.0
	for rank, ch := range channels {
		for i := range ch.Tracks {
			folder := fmt.Sprintf("/live/%s/%s/", ch.Name, ch.Tracks[i].Name)
			total += math.Pow(float64(rank+1), -zipfExponent)
			g.playlists = append(g.playlists, &playlist{ch: ch, track: &ch.Tracks[i], folder: folder, path: folder + "media.m3u8"})
			g.shares = append(g.shares, total)
		}
	}
	return g
}

func (g *guide) pick(v *viewer) *playlist {
	return g.playlists[sort.SearchFloat64s(g.shares, v.Float64()*g.shares[len(g.shares)-1])]
}

func (p *playlist) segment(n timeline.Slot) string {
	return p.folder + strconv.FormatInt(p.track.Grid.Name(n), 10) + ".m4s"
}

const skipTag = "#EXT-X-SKIP:SKIPPED-SEGMENTS="

// numberAfter returns the value of a playlist's tag, or 0 if it has none.
func numberAfter(body []byte, tag string) int {
	_, rest, _ := bytes.Cut(body, []byte(tag))
	digits, _, _ := bytes.Cut(rest, []byte{'\n'})
	n, _ := web.Number(digits)
	return n
}

// edgeOf returns the newest slot in a playlist, having checked that it has the right name.
func (p *playlist) edgeOf(body []byte) (timeline.Slot, error) {
	edge := timeline.Slot(numberAfter(body, "#EXT-X-MEDIA-SEQUENCE:") + bytes.Count(body, []byte("#EXTINF")) - 1)
	if strings.HasSuffix(p.path, deltaQuery) {
		edge += timeline.Slot(numberAfter(body, skipTag))
	}
	var name [32]byte
	if !bytes.Contains(body, append(strconv.AppendInt(name[:0], p.track.Grid.Name(edge), 10), ".m4s"...)) {
		return 0, fmt.Errorf("%s does not end with slot %d:\n%.2000s", p.path, edge, body)
	}
	return edge, nil
}

// load gets the playlist with some query. It fails if the answer lists less than any viewer had been
// shown before the request.
func (p *playlist) load(v *viewer, target string) (timeline.Slot, error) {
	before := p.newest.Load()
	body, err := v.get(target)
	if err != nil {
		return 0, err
	}
	edge, err := p.edgeOf(body)
	if err == nil && edge < before {
		return 0, fmt.Errorf("%s went back from slot %d to %d", target, before, edge)
	}
	if edge > before {
		p.newest.CompareAndSwap(before, edge)
	}
	return edge, err
}

func (p *playlist) poll(v *viewer) (timeline.Slot, error) { return p.load(v, p.path) }

// await makes a blocking reload for slot n.
func (p *playlist) await(v *viewer, n timeline.Slot) (timeline.Slot, error) {
	edge, err := p.load(v, p.path+"?_HLS_msn="+strconv.FormatInt(n, 10))
	if err == nil && edge < n {
		err = fmt.Errorf("%s answered a reload for slot %d with slot %d", p.path, n, edge)
	}
	return edge, err
}
