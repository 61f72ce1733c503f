package ingest

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/cmsd"
)

func score(n uint8) outcome.Evidence { return outcome.Evidence{Scored: true, Score: n} }

func TestEvidenceReachesTheStoreAndChangesNoByte(t *testing.T) {
	measures := outcome.Evidence{Measured: true, Fingerprint: 7, Size: 9, Black: 40}
	start, rest, next := fragments(pictures(960, 1000), 5), fragments(pictures(1000, 1019), 5), fragments(pictures(1019, 1079), 60)
	plain := newNamedRig(t)
	plain.put(video, goodInit, join(start, rest))
	for name, c := range map[string]struct {
		header string
		bodies [][]byte
		want   []outcome.Evidence
	}{
		"none":               {"", [][]byte{join(start, rest)}, nil},
		"a header":           {`vqat="VMAF",vqas=87`, [][]byte{join(start, rest, next)}, []outcome.Evidence{score(87), score(87)}},
		"a box for one slot": {"", [][]byte{join(start, cmsd.AppendBox(nil, measures), rest, next)}, []outcome.Evidence{measures}},
		"the worst chunk":    {"", [][]byte{join(box("cmsd", []byte("vqas=30")), start), join(box("cmsd", []byte("vqas=90")), rest)}, []outcome.Evidence{score(30)}},
	} {
		r := newNamedRig(t)
		r.cmsd = c.header
		r.put(video, goodInit)
		r.put(video, c.bodies...)
		if !slices.Equal(r.evidence, c.want) || !bytes.Equal(r.saved[0].segment, plain.saved[0].segment) {
			t.Errorf("%s: the store has %v, want %v and the same bytes", name, r.evidence, c.want)
		}
	}
}

func TestEvidenceThatCannotBeReadCostsNoCopy(t *testing.T) {
	r := newRig(t, true)
	r.put(video, goodInit)
	r.cmsd = "vqas=500"
	note, err := r.upload(video, 100, fragments(pictures(960, 1019), 5))
	if err != nil || !strings.Contains(note, "from 0 to 100") || len(r.saved) != 1 || r.evidence != nil {
		t.Errorf("the answer is %q, %v, with %d copies and the evidence %v", note, err, len(r.saved), r.evidence)
	}
}
