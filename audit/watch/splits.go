package watch

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/zeebo/xxh3"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// startInserters gives each channel two, so that one goes on while the other waits for a paused region.
func (w *watcher) startInserters(ctx context.Context) {
	for i := range 2 * len(w.cluster.Channels) {
		w.tasks.Go(func() {
			for sleep(ctx, rand.N(time.Second)) {
				w.insert(ctx, int32(i/2))
			}
		})
	}
}

// insert plays an ad inserter. It asks any region for a manifest of the output that splits, and for one piece of that.
func (w *watcher) insert(ctx context.Context, channel int32) {
	ch := w.cluster.Channels[channel]
	oldest, edge := w.seen(channel)
	if edge == 0 {
		return
	}
	l := record.SplitListing{
		Exchange: record.Exchange{Node: w.anyPackager(), Channel: channel, Track: int32(rand.N(len(ch.Tracks)))},
		DASH:     rand.N(3) == 0, Recording: rand.N(5) == 0,
	}
	asked := record.Manifest{Exchange: l.Exchange, DASH: l.DASH}
	if l.Recording {
		asked.Form, asked.From = record.Finished, max(oldest, edge-rand.Int64N(200))
		asked.To = min(edge, asked.From+15)
	}
	body := w.get(ctx, w.others, &l.Exchange, "/out/"+record.Split+strings.TrimPrefix(w.path(asked), "/live"))
	var err error
	if l.Done() && l.DASH {
		l.Pieces, err = piecesOfMPD(body, ch)
	} else if l.Done() {
		l.Pieces, err = piecesOfPlaylist(body, l.Track, ch.Tracks[l.Track].Timescale)
	}
	if err != nil {
		l.Problem = err.Error()
	}
	if l.Status != 0 || ctx.Err() == nil {
		w.out.Add(func(r *record.Record) { r.SplitListings = append(r.SplitListings, l) })
	}
	if media := slices.DeleteFunc(slices.Clone(l.Pieces), func(p record.Piece) bool { return p.Gap }); len(media) > 0 {
		w.readPiece(ctx, channel, anyOf(media))
	}
}

// piecesOfPlaylist takes a piece's start from its name, and its end from its duration.
func piecesOfPlaylist(body []byte, track int32, timescale int64) (all []record.Piece, err error) {
	segment, parts, duration := record.Piece{Track: track}, int32(0), ""
	add := func(p record.Piece, uri, duration string) error {
		name, _, _ := strings.Cut(strings.TrimSuffix(path.Base(uri), ".m4s"), "-")
		from, badName := strconv.ParseInt(name, 10, 64)
		seconds, badDuration := strconv.ParseFloat(duration, 64)
		p.URI, p.From, p.To = uri, from, from+int64(math.Round(seconds*float64(timescale)))
		all = append(all, p)
		return errors.Join(badName, badDuration)
	}
	for line := range strings.Lines(string(body)) {
		line = strings.TrimSpace(line)
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			segment.Number, err = strconv.ParseInt(value, 10, 64)
		case tag == "#EXT-X-MAP":
			segment.Init = attributesOf(value)["URI"]
		case tag == "#EXT-X-GAP":
			segment.Gap = true
		case strings.HasPrefix(tag, "#EXT-X-CUE-"):
			segment.Cues += line + "\n"
		case tag == "#EXTINF":
			duration = strings.TrimSuffix(value, ",")
		case tag == "#EXT-X-PART":
			parts++
			a := attributesOf(value)
			err = add(record.Piece{Track: track, Number: segment.Number, Part: parts, Init: segment.Init, Gap: a["GAP"] == "YES"}, a["URI"], a["DURATION"])
		case line != "" && line[0] != '#':
			err = add(segment, line, duration)
			segment, parts = record.Piece{Track: track, Number: segment.Number + 1, Init: segment.Init}, 0
		}
		if err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
	}
	return all, nil
}

// piecesOfMPD lists every track's segments.
func piecesOfMPD(body []byte, ch *layout.Channel) (all []record.Piece, err error) {
	var doc struct {
		Periods []struct {
			Streams []eventStream    `xml:"EventStream"`
			Tracks  []representation `xml:"AdaptationSet>Representation"`
		} `xml:"Period"`
	}
	if err := xml.Unmarshal(body, &doc); err != nil {
		return nil, err
	}
	for _, p := range doc.Periods {
		var firstEvent int64
		if len(p.Streams) > 0 && len(p.Streams[0].Events) > 0 && p.Streams[0].Timescale > 0 {
			firstEvent = ch.Epoch.UnixMilli() + p.Streams[0].Events[0].Time*1000/p.Streams[0].Timescale
		}
		for _, r := range p.Tracks {
			t, track := r.Template, slices.IndexFunc(ch.Tracks, func(t *layout.Track) bool { return t.Name == r.ID })
			if track < 0 {
				return nil, fmt.Errorf("no track %q", r.ID)
			}
			const folder = "$RepresentationID$/"
			piece := record.Piece{Track: int32(track), Init: strings.TrimPrefix(t.Init, folder), Gap: strings.Contains(t.Media, "gap/"), Opens: true, Break: firstEvent}
			for _, run := range t.Runs {
				if run.T != nil {
					piece.To = *run.T
				}
				for range min(run.R, mostSlots) + 1 {
					piece.From, piece.To = piece.To, piece.To+run.D
					piece.URI = strings.NewReplacer(folder, "", "$Time$", fmt.Sprint(piece.From)).Replace(t.Media)
					all, piece.Opens = append(all, piece), false
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b record.Piece) int { return int(a.Track - b.Track) })
	return all, nil
}

func (w *watcher) readPiece(ctx context.Context, channel int32, p record.Piece) {
	ch := w.cluster.Channels[channel]
	b := record.SplitBody{Exchange: record.Exchange{Node: w.anyPackager(), Channel: channel, Track: p.Track}, Piece: p}
	body := w.get(ctx, w.others, &b.Exchange, fmt.Sprintf("/out/%s/%s/%s/%s", record.Split, ch.Name, ch.Tracks[p.Track].Name, p.URI))
	if b.Done() {
		err := w.compareWithLive(ctx, &b, body)
		if errors.Is(err, errOutOfReach) {
			return
		} else if err != nil {
			b.Problem = err.Error()
		}
	}
	if ctx.Err() == nil {
		w.out.Add(func(r *record.Record) { r.SplitBodies = append(r.SplitBodies, b) })
	}
}

func (w *watcher) compareWithLive(ctx context.Context, b *record.SplitBody, body []byte) (err error) {
	ch := w.cluster.Channels[b.Channel]
	track := ch.Tracks[b.Track]
	if b.Shape, err = parseSegment(body); err != nil {
		return err
	}
	clear, err := w.playable(ctx, "/out/"+record.Split, b.Exchange, b.Piece.Init, body)
	if err != nil {
		return err
	}
	b.Sealed = ch.Protected && sealed(body, clear)
	samples, err := samplesOf(clear, track)
	if err != nil {
		return err
	}
	for slot := track.SlotAround(b.Piece.From, 2); slot <= track.SlotAround(b.Piece.To-1, 0); slot++ {
		share := record.Share{Slot: slot}
		for at, live := range w.liveSamples(ctx, b.Exchange, slot) {
			if own, ok := samples[at]; ok {
				share.Samples++
				if own == live {
					share.Same++
				}
			}
		}
		if share.Samples > 0 {
			b.Shares = append(b.Shares, share)
		}
	}
	return nil
}

// liveSamples gives none if live does not give the slot at once. Other reads are judged for that.
func (w *watcher) liveSamples(ctx context.Context, e record.Exchange, slot int64) map[uint64]uint64 {
	ch, state := w.cluster.Channels[e.Channel], &w.channels[e.Channel]
	state.Lock()
	init := state.inits[[2]int64{int64(e.Track), slot}]
	state.Unlock()
	if init == "" {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	body := w.get(brief, w.others, &e, fmt.Sprintf("/live/%s/%s/%d.m4s", ch.Name, ch.Tracks[e.Track].Name, ch.Tracks[e.Track].Cut(slot).Name))
	if body == nil {
		return nil
	}
	clear, err := w.playable(ctx, "/live", e, init, body)
	if err != nil {
		return nil
	}
	samples, _ := samplesOf(clear, ch.Tracks[e.Track])
	return samples
}

// samplesOf hashes each sample of a playable file, by its decode time. It leaves out those that are too short to be more than silence,
// which the slate has too, and parameter sets, which a picture needs to play under another init segment.
func samplesOf(playable []byte, track *layout.Track) (map[uint64]uint64, error) {
	samples, err := readSamples(playable)
	hashes := map[uint64]uint64{}
	for _, s := range samples {
		content := [][]byte{s.Data}
		if units, err := avc.GetNalusFromSample(s.Data); err == nil && track.Kind == "video" {
			content = slices.DeleteFunc(units, isParameterSet)
		}
		if len(s.Data) >= cipherBlock {
			hashes[s.DecodeTime] = xxh3.Hash(slices.Concat(content...))
		}
	}
	return hashes, err
}

func isParameterSet(unit []byte) bool {
	return len(unit) > 0 && slices.Contains([]avc.NaluType{avc.NALU_SPS, avc.NALU_PPS}, avc.GetNaluType(unit[0]))
}
