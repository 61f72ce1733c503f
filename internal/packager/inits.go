package packager

import (
	"maps"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// spareInits is how many init segments a track may have on average before those that no row names go.
const spareInits = 8

// Inits returns the init segments that are known. One that a known row names is soon among them.
func (p *Packager) Inits(cfg *config.Channel) outcome.Inits {
	if ch := p.channels[cfg.ID()]; ch != nil {
		return ch.view.Inits
	}
	return nil
}

func (ch *channel) hearInit(m *wire.Init) {
	if name := (outcome.InitName{Track: int(m.Track), Digest: m.Digest}); ch.view.Inits[name] == nil {
		ch.view.Inits = ch.view.Inits.With(name, m.Bytes)
		ch.tellProxies(m)
		ch.touch()
	}
}

// noteInits remembers to ask for the init segments that a row names.
func (ch *channel) noteInits(row outcome.Row) {
	for track, choice := range row.Tracks {
		for d := range choice.Needs {
			name := outcome.InitName{Track: track, Digest: d}
			if ch.view.Inits[name] == nil && !slices.Contains(ch.wants.inits, name) {
				ch.wants.inits = append(ch.wants.inits, name)
				ch.askForInit(name)
			}
		}
	}
}

// wantInits asks again for those that have not come.
func (ch *channel) wantInits() {
	w := &ch.wants
	w.inits = slices.DeleteFunc(w.inits, func(name outcome.InitName) bool { return ch.view.Inits[name] != nil })
	if len(w.inits) > 0 && ch.p.since(w.initsAt) >= wantEvery {
		w.initsAt = ch.p.now.Mono
		for _, name := range w.inits {
			ch.askForInit(name)
		}
	}
}

func (ch *channel) askForInit(name outcome.InitName) {
	from := ch.lowWatermark.Below
	if len(ch.stored.rows) > 0 {
		from = ch.stored.rows[0].From
	}
	for _, s := range ch.informants(from) {
		if ch.p.live(s) {
			ch.tell(s, &wire.WantInit{Track: uint8(name.Track), Digest: name.Digest})
		}
	}
}

// hearWantInit answers a proxy, or a store that an operator is recovering.
func (ch *channel) hearWantInit(s *peer, m *wire.WantInit) {
	if segment := ch.view.Inits[outcome.InitName{Track: int(m.Track), Digest: m.Digest}]; segment != nil {
		ch.tell(s, &wire.Init{Track: m.Track, Digest: m.Digest, Bytes: segment})
	}
}

// pruneInits forgets the init segments that no row names any more.
func (ch *channel) pruneInits() {
	if len(ch.wants.inits) == 0 && len(ch.view.Inits) <= spareInits*len(ch.cfg.Tracks) {
		return
	}
	named := map[outcome.InitName]bool{}
	note := func(choices []outcome.Choice) {
		for track, choice := range choices {
			for d := range choice.Needs {
				named[outcome.InitName{Track: track, Digest: d}] = true
			}
		}
	}
	for _, row := range slices.Concat(ch.stored.rows, ch.rows) {
		note(row.Val)
	}
	for _, row := range ch.view.Rows {
		note(row.Tracks)
	}
	ch.wants.inits = slices.DeleteFunc(ch.wants.inits, func(name outcome.InitName) bool { return !named[name] })
	ch.view.Inits = maps.Clone(ch.view.Inits)
	maps.DeleteFunc(ch.view.Inits, func(name outcome.InitName, _ []byte) bool { return !named[name] })
}

// findFirstInits follows the rows from the low watermark until each track has had media. A track's first
// init segment is that of its first slot with media, so every region finds the same one.
func (ch *channel) findFirstInits() {
	if ch.unfed.Below < ch.lowWatermark.Below {
		ch.unfed = ch.lowWatermark
	}
	u := &ch.unfed
	for u.Below < ch.whole && u.Unfed.AnyOf(len(ch.cfg.Tracks)) {
		row := ch.rows.At(u.Below)
		for track, choice := range row.Val {
			if !choice.IsGap() && u.Unfed.Has(track) {
				segment := ch.view.Inits.Of(track, choice.Value)
				if segment == nil {
					return
				}
				ch.view.FirstInits = ch.view.FirstInits.With(outcome.InitName{Track: track}, segment)
			}
		}
		u.Below, u.Unfed = row.To, u.Unfed.After(row.Val)
	}
}

// ArchivedFirstInits returns, for the channels whose encoders may change a track's format, the first init
// segments that only the archives have.
func (p *Packager) ArchivedFirstInits() map[*config.Channel][]outcome.InitName {
	lacking := map[*config.Channel][]outcome.InitName{}
	for _, ch := range p.channelList {
		unfed := ch.lowWatermark.Unfed
		if ch.endIsRecorded {
			unfed = ch.unfed.Unfed
		}
		for track := range ch.cfg.Tracks {
			name := outcome.InitName{Track: track}
			if ch.cfg.External && ch.cfg.Tracks[track].Kind != config.Text && !unfed.Has(track) && ch.view.FirstInits[name] == nil {
				lacking[ch.cfg] = append(lacking[ch.cfg], name)
			}
		}
	}
	return lacking
}

// RestoreFirstInit takes one of ArchivedFirstInits.
func (p *Packager) RestoreFirstInit(cfg *config.Channel, name outcome.InitName, segment []byte) {
	if ch := p.channels[cfg.ID()]; ch != nil && ch.topic.Fingerprint == cfg.Fingerprint() && len(segment) > 0 {
		ch.view.FirstInits = ch.view.FirstInits.With(name, segment)
		ch.touch()
	}
}

// unfedBelow returns the tracks that had no media below slot n. Every row from the low watermark to n must be known.
func (ch *channel) unfedBelow(n timeline.Slot) outcome.TrackSet {
	unfed := ch.lowWatermark.Unfed
	for _, row := range ch.rows.Within(ch.lowWatermark.Below, n) {
		if unfed = unfed.After(row.Val); !unfed.AnyOf(len(row.Val)) {
			break
		}
	}
	return unfed
}
