package api

import (
	"bytes"
	"fmt"
	"net/http"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// maxListed bounds the steps in the answer to an apply. The history has all.
const maxListed = 100

// Applied is the answer to an apply.
type Applied struct {
	Count int    `json:"count"`
	Steps []Step `json:"steps"` // the first of those
}

// Step is what an apply does to one thing.
type Step struct {
	Action string        `json:"action"`
	Kind   document.Kind `json:"kind"`
	Name   string        `json:"name,omitempty"`
}

func (c *call) apply() (reply, error) {
	var asked draft.Application
	err := c.decode(&asked)
	if err != nil {
		return reply{}, err
	}
	if asked.File == nil {
		return reply{}, malformed("file: is required")
	}
	// Only a whole file's parts can be compared: one that named a node twice would lose one of them.
	_, err = document.ParseTopology(asked.File.Topology)
	if err != nil {
		return reply{}, failure{http.StatusUnprocessableEntity, "the file's topology: " + err.Error()}
	}
	return c.commit(step{
		edit:   func(d *draft.Draft) error { return d.Apply(asked) },
		answer: listSteps,
	})
}

func listSteps(_ *draft.Draft, change *state.Change) reply {
	applied := Applied{Steps: []Step{}}
	if change != nil {
		applied.Count = len(change.Events)
		for _, e := range change.Events[:min(len(change.Events), maxListed)] {
			applied.Steps = append(applied.Steps, Step{e.Action, e.Kind, e.Name})
		}
	}
	return reply{body: applied}
}

// Exported is the whole plan at one revision.
type Exported struct {
	Revision uint64         `json:"revision"`
	File     *document.File `json:"file"`
}

// Text returns the plan as a cluster file with a host's settings. Its first line lets IsExport know it again.
func (e Exported) Text(host document.Host) []byte {
	return fmt.Appendf(nil, "# The plan at revision %d, with the digest %s.\n%s", e.Revision, draft.Digest(document.Of(e.File)), e.File.Join(host))
}

// IsExport reports whether a cluster file came from Exported.Text, and its plan has not been edited since.
func IsExport(text []byte, file *document.File) bool {
	line, _, _ := bytes.Cut(text, []byte("\n"))
	return bytes.Contains(line, []byte(draft.Digest(document.Of(file))))
}

func (c *call) export() (reply, error) {
	archived, err := c.flag("archived")
	if err != nil {
		return reply{}, err
	}
	return c.read(func() (reply, error) {
		view := c.state.View()
		file, err := draft.Export(view, archived)
		return reply{body: Exported{view.Revision, file}}, err
	})
}
