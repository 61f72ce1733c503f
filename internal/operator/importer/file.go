package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/plan/config"
)

// edition and report are the parts of a store's answers that count here. They are a released format.
type edition struct {
	Number uint64 `json:"number"`
	Text   string `json:"text"`
	Plan   string `json:"plan"`
}

type report struct {
	InUse    edition `json:"in_use"`
	Accepted edition `json:"accepted"`
	Shared   bool    `json:"shared"`  // stores at two sites have had it byte for byte, so it is no host's own version
	Seen     uint64  `json:"seen"`    // the highest number that a node has said that it follows
	Hearsay  bool    `json:"hearsay"` // stores that lost their disks have it only from a packager
}

// inForce is the cluster file that the stores follow.
type inForce struct {
	edition edition
	text    []byte
	cluster *config.Cluster
	removed []config.Removal
}

func (s Survey) reports(ctx context.Context, c *config.Cluster) map[string]report {
	return askAll[report](ctx, s, c, "/edition/report")
}

func (s Survey) fileInForce(ctx context.Context) (*inForce, error) {
	reports := s.reports(ctx, s.Known)
	var newest config.Store
	for _, store := range s.Known.Stores() {
		r, answered := reports[store.Name]
		best := reports[newest.Name]
		if answered && (newest.Name == "" || r.Shared && !best.Shared || r.Shared == best.Shared && r.InUse.Number > best.InUse.Number) {
			newest = store
		}
	}
	if newest.Name == "" {
		return nil, errors.New("no store of this host's file answers")
	}
	file, err := s.fetch(ctx, newest)
	if err != nil {
		return nil, fmt.Errorf("the cluster file of %s: %w", newest.Name, err)
	}
	return file, checkAgreed(file.cluster, file.edition, s.reports(ctx, file.cluster))
}

func (s Survey) fetch(ctx context.Context, store config.Store) (*inForce, error) {
	answer, err := ask[struct {
		edition
		Packed   []byte           `json:"packed"`
		Removed  []config.Removal `json:"removed"`
		Redacted bool             `json:"redacted"`
	}](ctx, s, store, "/edition/file")
	if err != nil {
		return nil, err
	}
	size, err := s2.DecodedLen(answer.Packed)
	if err != nil || size > config.MaxFileBytes || answer.Redacted {
		return nil, errors.New("it is damaged, or is only what a reader is shown")
	}
	file := &inForce{edition: answer.edition, removed: answer.Removed}
	file.text, err = s2.Decode(nil, answer.Packed)
	if err == nil {
		file.cluster, err = config.Parse(file.text, s.Dir)
	}
	if err != nil {
		return nil, err
	}
	file.cluster.Place()
	return file, nil
}

// checkAgreed returns why a file may not be the one in force, or nil. A file comes into force when stores at two sites accept it,
// so any two sites of a group have heard of the last one that concerns that group.
func checkAgreed(c *config.Cluster, file edition, reports map[string]report) error {
	var pending string
	for _, store := range c.Stores() {
		switch r, answered := reports[store.Name]; {
		case !answered:
		case r.InUse.Plan != file.Plan:
			return fmt.Errorf("store %s follows another cluster file than its peers; wait until `lockstep status` is well", store.Name)
		case r.Hearsay || r.Seen > max(r.InUse.Number, file.Number):
			return fmt.Errorf("store %s may have lost a later cluster file; apply the newest one again", store.Name)
		case r.Accepted.Plan != file.Plan:
			pending = store.Name
		}
	}
	answers := func(store string) bool { return reports[store].InUse.Plan != "" }
	for _, g := range c.Groups() {
		if !g.OnlyForControl() && sitesWhere(g.AllStores(), answers) < 2 {
			return fmt.Errorf("group %s has stores in reach at fewer than two sites", config.GroupLabel(g.Name))
		}
	}
	// A file that reached one site alone is no more than a host's file.
	mayHaveAccepted := func(store string) bool { return reports[store].Accepted.Plan != file.Plan }
	if pending != "" && sitesWhere(c.Stores(), mayHaveAccepted) >= 2 {
		return fmt.Errorf("store %s has accepted a later cluster file, which may be coming into force; wait for that, or start the stores that are down", pending)
	}
	return nil
}
