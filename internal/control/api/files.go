package api

import (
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
	// Drifted counts the things and keys in which the plan stays unlike the file, and Drift names the first of those.
	Drifted int      `json:"drifted,omitempty"`
	Drift   []string `json:"drift,omitempty"`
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
		edit: func(d *draft.Draft) error {
			if asked.Origin != nil {
				asked.Relation = c.compare(asked.Origin.Header)
			}
			return d.Apply(asked)
		},
		answer: listSteps,
	})
}

func listSteps(d *draft.Draft, change *state.Change) reply {
	applied := Applied{Steps: []Step{}, Drifted: len(d.Drift()), Drift: d.Drift()[:min(len(d.Drift()), maxListed)]}
	if change != nil {
		applied.Count = len(change.Events)
		for _, e := range change.Events[:min(len(change.Events), maxListed)] {
			applied.Steps = append(applied.Steps, Step{e.Action, e.Kind, e.Name})
		}
	}
	return reply{body: applied}
}
