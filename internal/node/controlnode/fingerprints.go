package controlnode

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
)

// A channel that comes back from a file or a request lacks the epoch that it was dealt. Its recording's fingerprint gives that away.

const (
	fingerprintsPath = Prefix + "fingerprints"
	indexesAtOnce    = 32
)

// serveFingerprints answers with those of some channels' newest indexes, in a packager's archive. It needs no plan.
func (n *Node) serveFingerprints(w http.ResponseWriter, r *http.Request) {
	var channels []string
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxOrder)).Decode(&channels); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	archive, err := OpenArchive(r.Context(), n.ownArchive())
	if err != nil {
		reply(w, nil, err)
		return
	}
	var mu sync.Mutex
	var reading errgroup.Group
	reading.SetLimit(indexesAtOnce)
	fingerprints := map[string]uint64{}
	for _, name := range channels {
		reading.Go(func() error {
			x, err := newestIndex(r.Context(), archive, name)
			mu.Lock()
			defer mu.Unlock()
			if x != nil {
				fingerprints[name] = x.Fingerprint
			}
			if reader.IsHarm(err) {
				return nil // another region may have it whole
			}
			return err
		})
	}
	reply(w, fingerprints, reading.Wait())
}

// newestIndex returns nil if the archive has none.
func newestIndex(ctx context.Context, archive blob.Reader, channel string) (*object.Index, error) {
	if err := config.CheckName(channel); err != nil {
		return nil, err
	}
	series := object.Indexes(&config.Channel{Name: channel})
	slot, found, err := (&reader.Reader{Reader: archive}).Last(ctx, series, object.MaxSlot)
	if !found {
		return nil, err
	}
	b, err := blob.Read(ctx, archive, series.Key(slot), 0, object.MaxIndexBytes)
	if err != nil {
		return nil, err
	}
	x, _, err := object.Decode(b)
	return x, err
}

// askFingerprints is the API's AskFingerprints. It has each region's word from the first of its packagers that answers.
func (n *Node) askFingerprints(ctx context.Context, channels []string) map[string][]uint64 {
	regions, question := n.known().Regions, []byte(document.Of(channels))
	answers := make([]map[string]uint64, len(regions))
	var asking sync.WaitGroup
	for i, region := range regions {
		asking.Go(func() {
			for _, p := range region.Packagers {
				if mtls.Call(ctx, n.client, http.MethodPost, "http://"+p.Name+fingerprintsPath, question, &answers[i]) == nil {
					return
				}
			}
		})
	}
	asking.Wait()
	all := map[string][]uint64{}
	for _, answer := range answers {
		for name, fingerprint := range answer {
			all[name] = append(all[name], fingerprint)
		}
	}
	return all
}
