package segments

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// EncryptedPattern is where an owner serves a protected channel's media to the other packagers of its region.
const EncryptedPattern = ProxyPattern + "/encrypted/{lead}/{record}/{sets}"

// Encrypting adds a few bytes for each slice, and perhaps parameter sets. An answer over twice the decided size and this is refused unread.
const maxAddedBytes = 1 << 20

func encryptedPath(p Protected) string {
	return fmt.Sprintf("%s/encrypted/%d/%s/%t", proxyPath(p.Ref, p.Choice), p.Record.Track, p.Record.Digest, p.ParameterSets)
}

func parseEncryptedPath(r *http.Request, ch *config.Channel) (Protected, bool) {
	decided, ok := parseProxyPath(r, ch)
	lead, badLead := strconv.ParseUint(r.PathValue("lead"), 10, 8)
	record, badRecord := outcome.ParseDigest(r.PathValue("record"))
	sets, badSets := strconv.ParseBool(r.PathValue("sets"))
	p := Protected{decided, outcome.InitName{Track: int(lead), Digest: record}, sets}
	return p, ok && errors.Join(badLead, badRecord, badSets) == nil && p.Record.Track < len(ch.Tracks) && p.IsProtected()
}

// EncryptedProxies answers EncryptedPattern, on the terms of Proxies.
func (s *Cache) EncryptedProxies(channel func(name string) *config.Channel, by Encrypter) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p, ok := parseEncryptedPath(r, channel(r.PathValue("channel")))
		if !ok {
			http.Error(w, "this packager's cluster file has no such protected segment", http.StatusBadRequest)
			return
		}
		e := encryption{s, s.classOf(wire.PriorityOf(r) == wire.Live), by, false}
		segment, err := e.part(p).wait(r.Context())
		if err != nil {
			http.Error(w, "this packager is busy, or lacks the segment or its key", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("ETag", segment.ETag)
		w.Header().Set("Content-Length", strconv.Itoa(len(segment.Bytes)))
		_, _ = w.Write(segment.Bytes) // a proxy that has left needs no answer
	})
}

// fromOwner checks the bytes against the owner's checksum, since no outcome has a digest of them.
func (e encryption) fromOwner(ctx context.Context, owner Holder, p Protected) (*Segment, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, owner.URL+encryptedPath(p), nil)
	if err != nil {
		return nil, err
	}
	client := owner.Low
	if e.priority == wire.Live {
		client = owner.Live
	}
	e.priority.Mark(request)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.ContentLength <= 0 || response.ContentLength > 2*int64(p.Choice.Size)+maxAddedBytes {
		return nil, fmt.Errorf("%s, with a length of %d", response.Status, response.ContentLength)
	}
	body := make([]byte, response.ContentLength)
	_, err = io.ReadFull(response.Body, body)
	segment := segmentOf(body)
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode != http.StatusOK:
		return nil, errors.New(response.Status)
	case segment.ETag != response.Header.Get("ETag"):
		e.Stats.Corrupt.Add(1)
		return nil, errors.New("its bytes do not match their checksum")
	}
	e.Stats.FromOwners.Add(1)
	return segment, nil
}
