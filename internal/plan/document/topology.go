package document

import (
	"fmt"
	"maps"
	"slices"
)

// Kind is what sort of thing a part of the plan is.
type Kind string

// The kinds. Settings, sites, regions and nodes make up the topology.
const (
	Settings Kind = "settings"
	Site     Kind = "site"
	Region   Kind = "region"
	Node     Kind = "node"
	Ladder   Kind = "ladder"
	Channel  Kind = "channel"
)

// Part is one thing in a topology, without those that a file nests in it. A node's keys also say where the file has
// it: its `role`, and its `site` or `region`.
type Part struct {
	Kind Kind
	Name string // empty for the settings
	Keys Keys
}

// nesting says under which key a site or region lists the nodes of a role.
var nesting = []struct {
	role  string
	place Kind
	list  string
}{{"encoder", Site, "encoders"}, {"store", Site, "stores"}, {"packager", Region, "packagers"}}

// Parts takes a topology apart, in the file's order.
func Parts(topology Document) []Part {
	settings := topology.Keys()
	parts := []Part{{Kind: Settings, Keys: settings}}
	if source, present := settings["source"].(Keys); present {
		source["role"] = "source"
		parts = append(parts, Part{Node, Text(source["name"]), source})
	}
	for _, kind := range []Kind{Site, Region} {
		for _, place := range objects(settings[string(kind)+"s"]) {
			parts = append(parts, Part{kind, Text(place["name"]), place})
			for _, nest := range nesting {
				for _, node := range objects(place[nest.list]) {
					node["role"], node[string(kind)] = nest.role, place["name"]
					parts = append(parts, Part{Node, Text(node["name"]), node})
				}
				delete(place, nest.list)
			}
		}
	}
	for _, nested := range nestedKeys[Settings] {
		delete(settings, nested)
	}
	return parts
}

// nestedKeys are those of a file that hold other parts.
var nestedKeys = map[Kind][]string{
	Settings: {"source", "sites", "regions", "ladders", "channels", "revoked"},
	Site:     {"encoders", "stores"},
	Region:   {"packagers"},
}

// Assemble is the inverse of Parts.
func Assemble(parts []Part) (Document, error) {
	root, places := Keys{}, map[Kind]map[string]Keys{Site: {}, Region: {}}
	for _, part := range parts {
		for _, nested := range nestedKeys[part.Kind] {
			if part.Keys[nested] != nil {
				return "", fmt.Errorf("%s: is no key of the %s here; change each of those by itself", nested, part.Kind)
			}
		}
		switch part.Kind {
		case Settings:
			maps.Copy(root, part.Keys)
		case Site, Region:
			places[part.Kind][part.Name] = maps.Clone(part.Keys)
			appendTo(root, string(part.Kind)+"s", places[part.Kind][part.Name])
		}
	}
	for _, part := range parts {
		if part.Kind != Node {
			continue
		}
		err := nestNode(root, places, maps.Clone(part.Keys))
		if err != nil {
			return "", fmt.Errorf("node %s: %w", part.Name, err)
		}
	}
	return Of(root), nil
}

func nestNode(root Keys, places map[Kind]map[string]Keys, node Keys) error {
	role := Text(node["role"])
	delete(node, "role")
	if role == "source" {
		if root["source"] != nil {
			return fmt.Errorf("the cluster has a source already")
		}
		root["source"] = node
		return nil
	}
	for _, nest := range nesting {
		if nest.role != role {
			continue
		}
		place := places[nest.place][Text(node[string(nest.place)])]
		if place == nil {
			return fmt.Errorf("%s: expected one of %v", nest.place, slices.Sorted(maps.Keys(places[nest.place])))
		}
		delete(node, string(nest.place))
		appendTo(place, nest.list, node)
		return nil
	}
	return fmt.Errorf("role: expected store, packager, encoder or source, found %.80q", role)
}

func appendTo(keys Keys, list string, item Keys) {
	items, _ := keys[list].([]any)
	keys[list] = append(items, item)
}
