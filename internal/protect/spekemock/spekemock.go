// Package spekemock is a SPEKE 2.0 server for tests and drills. Its signalling has the right form, and no real DRM would take it.
package spekemock

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/google/uuid"

	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protocol/presentation"
)

// Server gives every request new keys, as the least helpful of real servers would. The zero Server is ready.
type Server struct {
	// Edit, if set, changes each answer before it is sent.
	Edit func(*cpix.Document)

	mu       sync.Mutex
	keys     map[[16]byte][16]byte
	requests int
	silence  chan struct{} // closed when the present one ends
}

// Key returns the key that was last given out under an id.
func (s *Server) Key(id [16]byte) (key [16]byte, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, known = s.keys[id]
	return key, known
}

// Requests returns how many have come.
func (s *Server) Requests() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.requests
}

// Silence has the server take requests and answer none, until end is called. It then fails those that it has held.
func (s *Server) Silence() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	silence := make(chan struct{})
	s.silence = silence
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		close(silence)
		if s.silence == silence {
			s.silence = nil
		}
	}
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	text, _ := io.ReadAll(io.LimitReader(r.Body, cpix.MaxBytes)) // a part of a document does not parse
	d, err := cpix.Parse(text)
	if err != nil || r.Method != http.MethodPost || r.Header.Get("X-Speke-Version") != "2.0" {
		http.Error(w, "expected a POST of SPEKE 2.0", http.StatusBadRequest)
		return
	}
	s.mu.Lock()
	s.requests++
	silence := s.silence
	s.mu.Unlock()
	if silence != nil {
		select {
		case <-silence:
		case <-r.Context().Done():
		}
		http.Error(w, "the server was silent", http.StatusServiceUnavailable)
		return
	}
	s.Answer(d)
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("X-Speke-Version", "2.0")
	_, _ = w.Write(d.Marshal()) // the caller may have gone
}

// Answer fills in a request.
func (s *Server) Answer(d *cpix.Document) {
	for i, k := range d.Keys {
		id, _ := uuid.Parse(k.ID)
		d.Keys[i].Value = encode(s.newKey(id))
	}
	for i := range d.Systems {
		signal(&d.Systems[i])
	}
	if s.Edit != nil {
		s.Edit(d)
	}
}

func (s *Server) newKey(id [16]byte) []byte {
	var key [16]byte
	_, _ = rand.Read(key[:]) // it never fails
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keys == nil {
		s.keys = map[[16]byte][16]byte{}
	}
	s.keys[id] = key
	return key[:]
}

func signal(asked *cpix.DRMSystem) {
	i := slices.IndexFunc(config.DRMs, func(drm config.DRM) bool { return cpix.SystemID(drm).String() == asked.SystemID })
	id, err := uuid.Parse(asked.KeyID)
	if i < 0 || err != nil {
		return
	}
	s := presentation.Signalling{System: config.DRMs[i], PSSH: pssh(config.DRMs[i], id)}
	if s.System == config.FairPlay {
		s.MediaTags = `#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://` + id.String() + `",KEYFORMAT="com.apple.streamingkeydelivery",KEYFORMATVERSIONS="1"`
	}
	s, _ = cpix.Complete(s, id) // it has all that is needed
	if asked.PSSH != nil {
		asked.PSSH, asked.ContentProtection = []string{encode(s.PSSH)}, []string{encode(s.ContentProtection)}
	}
	for i, tags := range asked.HLS {
		asked.HLS[i].Value = encode(s.MediaTags)
		if tags.Playlist == "master" {
			asked.HLS[i].Value = encode(s.MasterTags)
		}
	}
}

// pssh returns a box whose data is the key id, repeated to about the size that the system's has.
func pssh(drm config.DRM, id uuid.UUID) []byte {
	data, system := slices.Repeat(id[:], 2), cpix.SystemID(drm)
	if drm == config.PlayReady {
		data = slices.Repeat(id[:], 42)
	}
	size := func(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }
	return slices.Concat(size(32+len(data)), []byte("pssh\x00\x00\x00\x00"), system[:], size(len(data)), data)
}

func encode[T string | []byte](value T) string {
	return base64.StdEncoding.EncodeToString([]byte(value))
}
