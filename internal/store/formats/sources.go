package formats

import (
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
)

// A track's format enters the channel's presentation record in three ways: the operator declares it, two sites' encoders
// announce it, or media is decided in it. A gap names the init segment that the record has for its slot, unless a backlog
// changes the format first; see afterBacklog.

// trackFormats spares a track from working the same thing out for every slot.
type trackFormats struct {
	noted  presentation.Format          // of the last media that was decided
	copies []formatOfInit               // of the last few init segments that copies named
	peers  [outcome.Sites]wire.LastCopy // the newest that each has named
}

// noteDeclared records what the cluster file declares for slot n, where the record does not meet it.
func (ch *Channel) noteDeclared(n timeline.Slot) {
	cfg, done := ch.Cfg, &ch.presenting.declared
	if done.from <= n && n < done.to {
		return
	}
	done.from, done.to = cfg.PlanAt(n).From, cfg.NextChange(n)
	for i := range cfg.Tracks {
		if cfg.Tracks[i].Kind == config.Text || !cfg.Carries(i, n) {
			continue
		}
		declared, from := cfg.FormatAt(i, n), cfg.FormatSince(i, n)
		was, _ := ch.presenting.record.At(i, from)
		f, err := was.Under(&ch.Cfg.Tracks[i], declared)
		if err != nil || f.Digest == was.Digest {
			continue
		}
		f.Track, f.From, f.Source = uint8(i), from, presentation.Declared
		if declared == (config.Format{}) {
			f.Source = presentation.Assumed
		}
		ch.addFormat(f)
	}
}

// noteAgreement records a format that two sites' encoders announce, for a track that is yet to have media. One site's word
// is not enough, since its encoder may be a stray one.
func (t *Track) noteAgreement() {
	ch, index := t.ch, int(t.Index)
	if !ch.Cfg.External || t.IsText() || t.isFedBy(config.Forever) {
		return
	}
	first, _ := ch.Cfg.Span(index)
	from := max(first, t.Clear())
	declared := ch.Cfg.FormatAt(index, from)
	var heard []presentation.Format
	for site, announced := range t.inits.sites {
		if outcome.Site(site) == ch.Site {
			announced.bytes = t.Init(t.inits.told)
		}
		f, err := presentation.NewFormat(ch.Cfg, index, from, presentation.Agreed, announced.bytes)
		if err != nil || presentation.Misfit(&f.Parsed, declared) != "" {
			continue
		}
		for _, other := range heard {
			agreed, err := other.Under(&ch.Cfg.Tracks[index], declared) // an announcement does not say how late it will be
			if err == nil && f.Alike(other) {
				ch.addFormat(agreed)
			}
		}
		heard = append(heard, f)
	}
}

// NoteMedia records the format of slot n's media. If its init segment is not here yet, a peer's record has it.
func (t *Track) NoteMedia(n timeline.Slot, v outcome.Value) {
	if v.IsGap() || t.IsText() || t.ch.awaitsRecord(n) {
		return
	}
	f := &t.formats.noted
	if f.Init == nil || f.Digest != v.Init {
		fresh, _ := t.formatOfCopy(v.Init)
		if fresh.Init == nil {
			return
		}
		*f = fresh
	}
	f.From = n
	t.ch.addFormat(*f)
}

// recallFormats notes the formats that the ledger shows. It may be from a release that kept no record.
func (t *Track) recallFormats() {
	for i := range t.Ledger() {
		t.NoteMedia(t.Ledger()[i].From, t.Ledger()[i].Val.Value)
	}
	if len(t.Ledger()) == 0 || t.IsText() || t.ch.presenting.record.FedBy(int(t.Index), config.Forever) {
		return
	}
	last, track := &t.Ledger()[len(t.Ledger())-1], &t.ch.Cfg.Tracks[t.Index]
	numbered, ok := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.In(slate.Format(last.Val.Marks.Slate()))
	if !ok {
		return
	}
	source := presentation.Published
	if last.Val.Marks.Has(outcome.Unfed) {
		source = presentation.Agreed
	}
	init, _ := cmaf.Canonical(numbered.Init(), track.Grid.Timescale, numbered.Delay()) // NewFormat refuses a failure
	f, err := presentation.NewFormat(t.ch.Cfg, int(t.Index), last.From, source, init)
	if err == nil {
		t.ch.addFormat(f)
	}
}

// isFedBy reports whether the track is known to have had media in slot n or before.
func (t *Track) isFedBy(n timeline.Slot) bool {
	return !t.ch.LowWatermark.Unfed.Has(int(t.Index)) || t.ch.presenting.record.FedBy(int(t.Index), n)
}

// gapIn returns the marks and the init segment that this store proposes with a gap in the slots [n, to).
// Until the version gate opens, a gap has only the marks, which give most formats a number.
func (t *Track) gapIn(n, to timeline.Slot) (outcome.Marks, outcome.Digest) {
	ch := t.ch
	if t.IsText() {
		return 0, outcome.Digest{}
	}
	f, known := ch.presenting.record.At(int(t.Index), n)
	var opensMedia bool
	if known {
		f, opensMedia = t.besideParts(n, to, t.afterBacklog(n, f))
	}
	unfed := !opensMedia && !t.isFedBy(n)
	marks := outcome.Unfed.If(unfed)
	marks |= outcome.Dated.If(!unfed && ch.Cfg.External && ch.Cfg.HasParts())
	if !known || f.Source == presentation.Assumed && !unfed { // it is like the track's first media
		return marks, outcome.Digest{}
	}
	return marks, f.Digest
}
