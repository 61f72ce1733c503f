package api

import (
	"fmt"
	"maps"
	"net/http"
	"slices"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// topology is the parts of one, in order.
type topology []document.Part

func (t topology) index(kind document.Kind, name string) int {
	return slices.IndexFunc(t, func(p document.Part) bool { return p.Kind == kind && p.Name == name })
}

// get returns a part's keys, which are empty if there is no such part.
func (t topology) get(kind document.Kind, name string) document.Document {
	i := t.index(kind, name)
	if i < 0 {
		return ""
	}
	return document.Of(t[i].Keys)
}

// set replaces a part, adds it at the end, or takes it out if keys is empty. It returns the keys with their name.
func (t *topology) set(kind document.Kind, name string, value document.Document) (document.Document, error) {
	i, keys := t.index(kind, name), value.Keys()
	switch {
	case value == "" && i < 0:
		return "", notFound(kind, name)
	case value == "":
		*t = slices.Delete(*t, i, i+1)
		return "", nil
	case kind == document.Settings:
	case keys["name"] != nil && document.Text(keys["name"]) != name:
		return "", failure{http.StatusUnprocessableEntity, fmt.Sprintf("name: must be left out, or be %.80q", name)}
	default:
		keys["name"] = name
	}
	if i < 0 {
		i, *t = len(*t), append(*t, document.Part{Kind: kind, Name: name})
	}
	(*t)[i].Keys = keys
	return document.Of(keys), nil
}

// patch is set for a JSON merge patch.
func (t *topology) patch(kind document.Kind, name string, patch document.Document) (document.Document, error) {
	keys, err := document.Of(t.get(kind, name).Keys()).Patched(patch)
	if err != nil {
		return "", malformed("%s %.80s: expected a JSON object, or null", kind, name)
	}
	return t.set(kind, name, keys)
}

func (t topology) nodes() document.Keys {
	nodes := document.Keys{}
	for _, p := range t {
		if p.Kind == document.Node {
			nodes[p.Name] = p.Keys
		}
	}
	return nodes
}

func (c *call) listNodes() (reply, error) {
	return c.read(func() (reply, error) {
		nodes := document.Of(topology(document.Parts(c.state.Topology().Document)).nodes())
		return reply{body: nodes, etag: contentTag(nodes)}, nil
	})
}

// patchNodes changes several nodes at once, as a new group needs.
func (c *call) patchNodes() (reply, error) {
	patches, err := c.object()
	if err != nil {
		return reply{}, err
	}
	return c.changeTopology(func(t *topology) (was, is document.Document, err error) {
		was = document.Of(t.nodes())
		for _, name := range slices.Sorted(maps.Keys(patches)) {
			_, isObject := patches[name].(document.Keys)
			switch {
			case isObject:
				_, err = t.patch(document.Node, name, document.Of(patches[name]))
			case patches[name] != nil:
				err = malformed("node %.80s: expected a JSON object, or null", name)
			case t.index(document.Node, name) >= 0:
				_, err = t.set(document.Node, name, "")
			}
			if err != nil {
				return "", "", err
			}
		}
		return was, document.Of(t.nodes()), nil
	})
}

func getPart(kind document.Kind) func(*call) (reply, error) {
	return func(c *call) (reply, error) {
		return c.read(func() (reply, error) {
			keys := topology(document.Parts(c.state.Topology().Document)).get(kind, c.name())
			if keys == "" {
				return reply{}, notFound(kind, c.name())
			}
			return reply{body: keys, etag: contentTag(keys)}, nil
		})
	}
}

// changePart serves PUT, PATCH and DELETE.
func changePart(kind document.Kind) func(*call) (reply, error) {
	return func(c *call) (reply, error) {
		var keys document.Keys
		var err error
		if c.request.Method != http.MethodDelete {
			keys, err = c.object()
		}
		if err != nil {
			return reply{}, err
		}
		return c.changeTopology(func(t *topology) (was, is document.Document, err error) {
			switch was = t.get(kind, c.name()); {
			case c.request.Method == http.MethodPut:
				is, err = t.set(kind, c.name(), document.Of(document.WithoutNulls(keys)))
			case c.request.Method == http.MethodDelete || was == "":
				is, err = t.set(kind, c.name(), "")
			default:
				is, err = t.patch(kind, c.name(), document.Of(keys))
			}
			return was, is, err
		})
	}
}

// changeTopology commits an edit, which returns what the call's path had before and has after.
func (c *call) changeTopology(edit func(*topology) (was, is document.Document, err error)) (reply, error) {
	var was, is document.Document
	return c.commit(step{
		edit: func(d *draft.Draft) (err error) {
			parts := topology(d.Parts())
			if parts == nil {
				return draft.ErrNotSeeded
			}
			was, is, err = edit(&parts)
			if err == nil {
				err = c.checkPreconditions(contentTag(was))
			}
			if err != nil {
				return err
			}
			return d.SetParts(parts)
		},
		answer: func(*draft.Draft, *state.Change) reply {
			return reply{status: statusOf(was == ""), body: is.Keys(), etag: contentTag(is)}
		},
	})
}
