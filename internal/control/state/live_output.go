package state

import (
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// NamingLive returns the topology's document. In a plan that 1de96a6f left, /live/ is served beside any output, and the document then names it.
func (t *Topology) NamingLive() document.Document {
	if t.Version >= outcome.Corrected {
		return t.Document
	}
	parsed, err := document.ParseTopology(t.Document)
	if err != nil {
		return t.Document // Parsed reports it
	}
	if _, served := parsed.Nodes().Output(config.LiveOutput); served {
		return t.Document
	}
	keys := t.Document.Keys()
	keys["outputs"].(document.Keys)[config.LiveOutput] = document.Keys{}
	return document.Of(keys)
}
