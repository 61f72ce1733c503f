package draft

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Seed returns the first entry of a new cluster's log. It changes nothing in a log that has a plan.
func Seed(file *document.File, who string, now time.Time) (*state.Change, error) {
	change, err := first(Inheritance{File: file}, who, now)
	if err != nil {
		return nil, err
	}
	if err := checkWorkable(change, now); err != nil {
		return nil, fmt.Errorf("%w; if the cluster runs already, format from a copy of the file without that channel", err)
	}
	return change, nil
}

// checkWorkable is for a new cluster alone. One that ran before keeps its channels, whose encoders may send less than the plan says.
func checkWorkable(seed *state.Change, now time.Time) error {
	nodes, err := seed.Topology.Parsed()
	if err != nil {
		return err
	}
	for _, record := range seed.Channels {
		ch, err := record.Read(nodes)
		if err == nil {
			err = config.CheckWorkable(nil, nodes.With(ch), now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Inheritance is what is in force in a cluster that ran before it had a log.
type Inheritance struct {
	File      *document.File
	Edition   uint64                     // the number of File
	Voters    map[string]config.VoterSet // by channel
	Settled   map[string]config.VoterSet // by channel; see config.Creation
	Takedowns config.Takedowns
	Removals  []config.Removal
	// Catalog has the commands for what the archives keep beyond the plan, while notices run.
	Catalog []catalog.Command
	// AskFingerprints is nil unless the archives may have channels under epochs that File lacks.
	AskFingerprints AskFingerprints
}

// Import is Seed for a cluster that is already running. Archives then delete nothing until an admin has confirmed it.
func Import(in Inheritance, who string, now time.Time) (*state.Change, error) {
	in.Catalog = append(slices.Clip(in.Catalog), catalog.Command{Suspend: &catalog.Suspend{On: true}})
	change, err := first(in, who, now)
	if err == nil {
		change.Topology.Version = outcome.OldestPeer // the gate opens once every node has said what it reads
	}
	return change, err
}

// Restart is Import for a cluster that has lost every copy of its plan, and has only an operator's file.
// Its channels may have begun long ago, so none gets first voters that would begin it again.
func Restart(in Inheritance, who string, now time.Time) (*state.Change, error) {
	change, err := Import(in, who, now)
	if err != nil {
		return nil, err
	}
	change.Topology.Version = outcome.Newest
	for _, record := range change.Channels {
		record.Imported = record.Start.Before(now)
	}
	return change, nil
}

// first returns a log's first entry. With no plan before it, there is no change to check.
func first(in Inheritance, who string, now time.Time) (*state.Change, error) {
	d := New(state.New(), who, now)
	d.AskFingerprints = in.AskFingerprints
	nodes, err := document.ParseTopology(in.File.Topology)
	if err != nil {
		return nil, mistake("", err)
	}
	d.change.Topology = &state.Topology{Document: in.File.Topology, LastEdition: in.Edition, Version: outcome.Newest}
	d.change.Catalog = in.Catalog
	d.change.Applied = &state.Applied{Parts: partsOfFile(in.File), Digests: []string{PlanDigest(in.File)}}
	for _, p := range document.Parts(in.File.Topology) {
		d.noteChange(p.Kind, p.Name, "", document.Of(p.Keys))
	}
	for name, tracks := range in.File.Ladders {
		d.SetLadder(name, tracks)
	}
	for name, keys := range in.File.Channels {
		err = d.SetChannel(name, keys.Keys())
		if err != nil {
			return nil, err
		}
		next := &d.edit(name).next
		next.FirstVoters, next.Imported = in.Voters[name]
		next.Settled = in.Settled[name]
	}
	for _, r := range in.Removals {
		next := &d.edit(r.Name).next
		next.Removals = append(next.Removals, r)
	}
	for _, t := range in.Takedowns {
		d.addTakedown(t)
	}
	for _, name := range in.File.Revoked {
		d.addRevoked(name)
	}
	err = d.finishLadders(nodes)
	if err == nil {
		err = d.finishChannels(nil, nodes)
	}
	if err != nil {
		return nil, fmt.Errorf("the plan cannot be put in the log: %w", err)
	}
	d.change.Conditions = map[string]uint64{state.TopologyKey: 0}
	return &d.change, nil
}
