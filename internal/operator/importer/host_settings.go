package importer

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
)

// fileInUse is where a node leaves the text that it ran on, if its own file cannot take that one's place.
const fileInUse = "cluster-in-use.yaml"

// checkHostSettings refuses a host's file that would lead the node to other folders or addresses than it has used.
// Under 01d3ce3 `apply` changed those too, so the host's file may be out of date, and from now on only it gives them.
func (k *Kept) checkHostSettings(log *slog.Logger) error {
	used, own := k.file.cluster, k.survey.Known
	var differ []string
	was := placesOf(used, k.self.Name)
	for key, is := range placesOf(own, k.self.Name) {
		before, known := was[key]
		if known && before != is {
			differ = append(differ, fmt.Sprintf("%s is %q, and was %q", key, is, before))
		}
	}
	text, err := config.ReadFile(k.survey.File)
	if err != nil {
		return err
	}
	k.knowsOwnFile = digest(text) == k.state.OnDisk // otherwise it is not merely old
	if len(differ) == 0 || !k.knowsOwnFile {
		if sizeOf(used, k.self.Name) != sizeOf(own, k.self.Name) {
			log.Warn("this host's file has another max_disk or cache than the cluster file that was in use, and the host's now counts")
		}
		return k.follow(k.state, own)
	}
	slices.Sort(differ)
	path := filepath.Join(k.self.Data, fileInUse)
	refusal := fmt.Errorf("%s differs from the cluster file that this node last ran on: %s; bring it up to date, or copy %s over it",
		k.survey.File, strings.Join(differ, "; "), path)
	return errors.Join(refusal, disk.WriteFile(path, k.file.text, 0o600))
}

// placesOf returns the addresses and paths that a node takes from its host's file.
func placesOf(c *config.Cluster, self string) map[string]string {
	places := map[string]string{}
	for _, node := range c.Nodes() {
		places["the address of "+node.Name] = node.Address
	}
	store, packager := c.Store(self), c.Packager(self)
	if store != nil {
		places["data"], places["listen"] = store.Data, store.Listen
	}
	for _, region := range c.Regions {
		if packager != nil && packager.Region == region.Name {
			places["data"], places["listen"], places["viewers"] = packager.Data, packager.Listen, packager.Viewers
			places["viewer_cert"], places["viewer_key"], places["the archive's dir"] = packager.ViewerCert, packager.ViewerKey, region.Archive.Dir
		}
	}
	return places
}

func sizeOf(c *config.Cluster, self string) int64 {
	switch store, packager := c.Store(self), c.Packager(self); {
	case store != nil:
		return store.MaxDisk
	case packager != nil:
		return packager.Cache
	}
	return 0
}
