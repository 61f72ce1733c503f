package document

import (
	"fmt"
	"path"
	"slices"

	"lockstep/internal/plan/config"
)

// hostKeys are a host's own settings, which only its own file gives. A region's `archive.dir` is one too.
var hostKeys = map[Kind][]string{
	Settings: {"credentials"},
	Node:     {"listen", "data", "max_disk", "cache", "viewer_cert", "viewer_key", "push_cert", "push_key"},
}

// AddressKeys are those of a node that the plan has, and for which a host's file may have its own values.
var AddressKeys = []string{"address", "viewers"}

// takeHostKeys moves a host's own settings out of a part, and returns them.
func (p Part) takeHostKeys() Keys {
	taken := Keys{}
	for _, key := range hostKeys[p.Kind] {
		if p.Keys[key] != nil {
			taken[key] = p.Keys[key]
			delete(p.Keys, key)
		}
	}
	archive := object(p.Keys["archive"])
	if p.Kind == Region && archive["dir"] != nil {
		taken["dir"] = archive["dir"]
		delete(archive, "dir")
	}
	return taken
}

// CheckNoHostKeys refuses a part that has a host's own setting, which no node would obey.
func (p Part) CheckNoHostKeys() error {
	p.Keys = Of(p.Keys).Keys()
	for key := range p.takeHostKeys() {
		return fmt.Errorf("%s: is a host's own setting, so it goes in that host's file and not in the plan", key)
	}
	return nil
}

// withHostKeys returns a topology that has a host's settings, and the usual folders where those give none.
func withHostKeys(topology Document, host map[string]Keys) Keys {
	parts := Parts(topology)
	for _, p := range parts {
		archive := object(p.Keys["archive"])
		switch role := Text(p.Keys["role"]); {
		case p.Kind == Region && p.Keys["archive"] != nil && archive["s3"] == nil:
			archive["dir"] = path.Join("archive", p.Name)
		case role == "store" || role == "packager":
			p.Keys["data"] = path.Join("data", p.Name)
		}
		for key, value := range host[Key(p.Kind, p.Name)] {
			if key != "dir" {
				p.Keys[key] = value
			} else if archive["dir"] != nil {
				archive[key] = value
			}
		}
	}
	whole, _ := Assemble(parts) // it has just been taken apart
	return whole.Keys()
}

// ParseTopology checks a topology that has no host's settings.
func ParseTopology(topology Document) (*config.Topology, error) {
	return config.ParseTopology(Tree(withHostKeys(topology, nil)))
}

// SetHostSettings gives a cluster that was built from the plan the settings of one host's file. A node or archive that
// the file lacks has no folder.
//
// Hosts may reach a node at different addresses, so the file's address stands too. But it does not if the plan once had
// that address and has replaced it, since the file is then merely old. former lists those by node.
func SetHostSettings(c, host *config.Cluster, former map[string][]string) {
	reach := func(name string, planned *string, own string) {
		if own != "" && !slices.Contains(former[name], own) {
			*planned = own
		}
	}
	// A file that gives no `listen` means the address, wherever that has gone.
	listen := func(address, own, ownAddress string) string {
		if own == ownAddress {
			return address
		}
		return own
	}
	c.Credentials = host.Credentials
	if s, own := c.Source, host.Source; s != nil && own != nil && s.Name == own.Name {
		reach(s.Name, &s.Address, own.Address)
		s.Listen = listen(s.Address, own.Listen, own.Address)
	}
	for i, site := range c.Sites {
		stores := byName(host.Sites[i].Stores, func(s config.Store) string { return s.Name })
		for j := range site.Stores {
			s, own := &site.Stores[j], stores[site.Stores[j].Name]
			reach(s.Name, &s.Address, own.Address)
			s.Listen, s.Data, s.MaxDisk = listen(s.Address, own.Listen, own.Address), own.Data, own.MaxDisk
		}
		encoders := byName(host.Sites[i].Encoders, func(e config.Encoder) string { return e.Name })
		for j := range site.Encoders {
			e, own := &site.Encoders[j], encoders[site.Encoders[j].Name]
			reach(e.Name, &e.Address, own.Address)
			e.Listen, e.Data = listen(e.Address, own.Listen, own.Address), own.Data
			e.PushCert, e.PushKey = own.PushCert, own.PushKey
		}
	}
	regions := byName(host.Regions, func(r config.Region) string { return r.Name })
	packagers := byName(host.Packagers(), func(p config.Packager) string { return p.Name })
	for i, region := range c.Regions {
		if region.Archive.S3 == nil {
			c.Regions[i].Archive.Dir = regions[region.Name].Archive.Dir
		}
		for j := range region.Packagers {
			p := &region.Packagers[j]
			own, known := packagers[p.Name]
			reach(p.Name, &p.Address, own.Address)
			p.Listen, p.Data = listen(p.Address, own.Listen, own.Address), own.Data
			if known {
				reach(p.Name, &p.Viewers, own.Viewers)
				if region.Archive.S3 == nil && c.Regions[i].Archive.Dir == "" { // the region has been renamed
					c.Regions[i].Archive.Dir = regions[own.Region].Archive.Dir
				}
				p.Cache, p.ViewerCert, p.ViewerKey = own.Cache, own.ViewerCert, own.ViewerKey
			}
		}
	}
}

func byName[T any](items []T, name func(T) string) map[string]T {
	named := make(map[string]T, len(items))
	for _, item := range items {
		named[name(item)] = item
	}
	return named
}
