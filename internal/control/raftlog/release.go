package raftlog

import (
	"net/http"
	"strconv"

	"lockstep/internal/outcome"
)

// readsHeader says, in every request to a node, which version the caller's release reads.
const readsHeader = "Lockstep-Reads"

// Reads returns the newest version that a request's sender reads.
func Reads(r *http.Request) outcome.Version {
	v, _ := strconv.ParseUint(r.Header.Get(readsHeader), 10, 8) // releases before outcome.OldestPeer do not say
	return outcome.Version(v)
}

// stating is a transport that adds readsHeader.
type stating struct{ *http.Transport }

func (t stating) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(readsHeader, strconv.Itoa(int(outcome.Newest)))
	return t.Transport.RoundTrip(r)
}
