package ingest

import (
	"slices"

	"lockstep/internal/media/cmaf"
)

// Until an encoder's lateness is proven, a keyframe at a slot's very start may be a cut in the scene, or may show that the encoder
// is not late after all. Only the frame at which the late keyframe is due tells which. If that is in a later fragment,
// the body is held from the doubtful one on, and read only once that frame has come.

// lookahead is those bytes, and a second reading of them that notes nothing but their samples.
type lookahead struct {
	bytes   []byte
	reader  body
	init    cmaf.Init
	samples []cmaf.Sample
	due     int    // among those
	isCut   func() // is called if the keyframe proves to be one
}

// lookahead returns nil if a fragment can be placed at once.
func (u *Upload) lookahead(moof []byte) *lookahead {
	p, g := u.placer, &u.config.Grid
	if p == nil || p.proven || p.late == 0 || p.passed != 0 || u.encoding == nil {
		return nil
	}
	l := &lookahead{init: u.encoding.Init}
	if l.reader.to = l; l.reader.write(moof) != nil {
		return nil
	}
	frames, _, _ := new(*p).place(u.config, &l.init, u.offset().Times(1), l.samples, nil, nil) // a refusal comes with the true reading
	i := slices.IndexFunc(frames, func(f frame) bool {
		return f.sync && f.shown == g.FirstFrame(g.SlotOf(f.shown)) && f.shown-f.decoded == p.late
	})
	if l.due = i + int(p.late); i < 0 || l.due <= len(frames) {
		return nil
	}
	l.isCut = func() { p.passed = frames[i].shown }
	return l
}

func (*EventUpload) lookahead([]byte) *lookahead { return nil }

// take reports whether there is no more to wait for.
func (l *lookahead) take(p []byte) (done bool) {
	l.bytes = append(l.bytes, p...)
	return l.reader.write(p) != nil || len(l.samples) > l.due || len(l.bytes) > MaxCopy
}

// conclude returns the bytes. A body that ends where the late keyframe is due has ended with its segment.
func (l *lookahead) conclude() []byte {
	if len(l.samples) == l.due || len(l.samples) > l.due && l.samples[l.due].Sync {
		l.isCut()
	}
	return l.bytes
}

func (l *lookahead) fragment(moof []byte) (cmaf.Fragment, error) {
	var samples []cmaf.Sample
	f, err := cmaf.ReadFragment(moof, l.init, &samples)
	l.samples = append(l.samples, samples...)
	return f, err
}

func (*lookahead) lookahead([]byte) *lookahead { return nil }
func (*lookahead) initSegment([]byte) error    { return nil }
func (*lookahead) data([]byte) error           { return nil }
func (*lookahead) segment(bool)                {}
func (*lookahead) event([]byte)                {}
func (*lookahead) evidence([]byte)             {}
