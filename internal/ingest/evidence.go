package ingest

import (
	"fmt"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/cmsd"
)

// stated is the evidence that a request has brought. Evidence that cannot be read is passed over, since it must never cost a copy.
type stated struct {
	header   outcome.Evidence // for every slot of the request
	box      outcome.Evidence // for the fragment to come
	fragment outcome.Evidence // for the current one
	note     string           // why some was passed over
}

func (s *stated) read(text string) outcome.Evidence {
	if text == "" {
		return outcome.Evidence{}
	}
	e, err := cmsd.Parse(text)
	if err != nil {
		s.note = fmt.Sprint("its CMSD is ignored: ", err)
	}
	return e
}

func (u *Upload) evidence(dictionary []byte) { u.stated.box = u.stated.read(string(dictionary)) }

func (*EventUpload) evidence([]byte) {}

func (s *stated) startFragment() { s.fragment, s.box = merged(s.header, s.box), outcome.Evidence{} }

// merged returns the later evidence, with the lower score: a copy is as good as its worst fragment.
func merged(earlier, later outcome.Evidence) outcome.Evidence {
	if !later.Stated() {
		return earlier
	}
	if earlier.Scored && (!later.Scored || earlier.Score < later.Score) {
		later.Score, later.Scored = earlier.Score, true
	}
	return later
}

// tellEvidence does not wait for a whole copy to be saved, so that the sites compare while their disks write.
// A copy that is not needed tells too: that is how a slow site learns that its input is bad.
func (a *assembly) tellEvidence() {
	if a.evidence.Stated() && !a.passed && a.refused == nil {
		_ = a.incarnation.Do(func(s Store, now timeline.Instant) error { s.NoteEvidence(a.ref, a.evidence, now); return nil })
	}
}
