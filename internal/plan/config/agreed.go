package config

import (
	"encoding/binary"

	"go.yaml.in/yaml/v3"
)

// Plan returns, as bytes to compare, the part of a cluster that all its nodes must agree on: what is published,
// who votes on it, how long it is kept and which users are revoked. Addresses, folders and tuning may differ between hosts.
func (c *Cluster) Plan() []byte {
	plan := Cluster{Channels: c.Channels, Window: c.Window, Retention: c.Retention, ArchiveSpan: c.ArchiveSpan, Revoked: c.Revoked}
	for i, site := range c.Sites {
		plan.Sites[i] = Site{Name: site.Name, DrainFrom: site.DrainFrom}
		for _, s := range site.Stores {
			plan.Sites[i].Stores = append(plan.Sites[i].Stores, Store{Name: s.Name, Group: s.Group, From: s.From, Until: s.Until})
		}
	}
	for _, region := range c.Regions {
		plan.Regions = append(plan.Regions, Region{Name: region.Name, Archive: Archive{Retention: region.Archive.Retention}})
	}
	return appendTree(nil, treeOf(&plan))
}

// appendTree spells a tree unambiguously, at a fraction of the cost of writing it as YAML.
func appendTree(b []byte, node *yaml.Node) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(node.Value))), uint64(len(node.Content)))
	b = append(b, node.Value...)
	for _, child := range node.Content {
		b = appendTree(b, child)
	}
	return b
}
