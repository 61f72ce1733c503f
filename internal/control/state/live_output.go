package state

import (
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// NamingLive returns the topology's document. If an earlier release wrote that, and served /live/ where this one would not, it names the output.
func (t *Topology) NamingLive() document.Document {
	if t.ClosesLive {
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
