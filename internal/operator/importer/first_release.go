package importer

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/control/draft"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// adoptFirstRelease keeps the host's file for a store that last ran 87e0ef2, as 01d3ce3 would. Nodes of that release
// obeyed their own files, so that is what was in force, and the import goes ahead only if the stores' files agree.
func (k *Kept) adoptFirstRelease(ctx context.Context) error {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(k.self.Data, name))
		return err == nil
	}
	hasRun := has("media") || has("witnesses")
	if !hasRun || has("cluster-id") || has(controlnode.Folder) {
		return nil
	}
	err := k.survey.refuseOlderPeers(ctx)
	if err != nil || k.self.Role != "store" {
		return err
	}
	text, err := config.ReadFile(k.survey.File)
	if err != nil {
		return err
	}
	packed := &packedFile{edition: edition{Number: 1, Text: digest(text)}, Packed: s2.Encode(nil, text)}
	file, _, err := config.ParseInherited(text, k.survey.dir())
	if err != nil {
		return fmt.Errorf("%s: %w", k.survey.File, err)
	}
	packed.Plan = digest(agreedPart(file))
	return k.use(keptState{Cluster: k.state.Cluster, InUse: packed, OnDisk: packed.Text}, k.survey.Known)
}

// agreedPart returns, to compare, what the stores' files had to agree on. Addresses, folders and tuning could differ.
func agreedPart(c *config.Cluster) []byte {
	plan := config.Cluster{Channels: c.Channels, Window: c.Window, Retention: c.Retention, ArchiveSpan: c.ArchiveSpan}
	for i, site := range c.Sites {
		plan.Sites[i] = config.Site{Name: site.Name, DrainFrom: site.DrainFrom}
		for _, s := range site.Stores {
			plan.Sites[i].Stores = append(plan.Sites[i].Stores, config.Store{Name: s.Name, From: s.From, Until: s.Until})
		}
	}
	return config.Marshal(&plan)
}

func digest(text []byte) string { return draft.Digest(document.Document(text)) }
