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

// packedFile is an edition with its content.
type packedFile struct {
	edition
	Packed  []byte           `json:"packed"` // one S2 block
	Removed []config.Removal `json:"removed,omitempty"`
	Hearsay bool             `json:"hearsay,omitempty"`
}

// inForce is the cluster file that the stores follow.
type inForce struct {
	edition edition
	text    []byte
	cluster *config.Cluster
	removed []config.Removal
}

func (s Survey) reports(ctx context.Context, c *config.Cluster) map[string]report {
	return askAll[report](ctx, s, c.Stores(), reportPath)
}

func (s Survey) fileInForce(ctx context.Context) (*inForce, error) {
	newest := newestOf(s.Known.Stores(), s.reports(ctx, s.Known))
	if newest.Name == "" {
		return nil, errors.New("no store of this host's file answers")
	}
	file, err := s.fetch(ctx, newest)
	if err != nil {
		return nil, fmt.Errorf("the cluster file of %s: %w", newest.Name, err)
	}
	return file, checkAgreed(file.cluster, file.edition, s.reports(ctx, file.cluster))
}

// newestOf returns the store whose file in use ranks highest, or the zero Store if none has reported.
func newestOf(stores []config.Store, reports map[string]report) (newest config.Store) {
	for _, store := range stores {
		r, answered := reports[store.Name]
		best := reports[newest.Name]
		if answered && (newest.Name == "" || r.Shared && !best.Shared || r.Shared == best.Shared && r.InUse.Number > best.InUse.Number) {
			newest = store
		}
	}
	return newest
}

func (s Survey) fetch(ctx context.Context, store config.Store) (*inForce, error) {
	answer, err := ask[packedFile](ctx, s, store, filePath)
	if err != nil {
		return nil, err
	}
	file, err := answer.parse(s.dir())
	if err != nil {
		return nil, err
	}
	file.cluster.Place()
	return file, nil
}

// parse returns the file with a cluster that has yet to be placed.
func (p *packedFile) parse(dir string) (*inForce, error) {
	size, err := s2.DecodedLen(p.Packed)
	if err != nil || size > config.MaxFileBytes {
		return nil, errors.New("it is damaged")
	}
	file := &inForce{edition: p.edition, removed: p.Removed}
	file.text, err = s2.Decode(nil, p.Packed)
	if err == nil && digest(file.text) != p.Text {
		err = errors.New("it is damaged")
	}
	if err == nil {
		file.cluster, _, err = config.ParseInherited(file.text, dir)
	}
	if err != nil {
		return nil, err
	}
	file.cluster.Edition = p.Number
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
