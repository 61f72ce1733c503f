package draft

import (
	"reflect"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// OpenGate lets the newest version through. It also writes down that /live/ is served, if the earlier release left that unsaid.
func (d *Draft) OpenGate() { d.opensGate, d.nextTopology = true, d.topology.NamingLive() }

// finishGate gives a new topology its version. Until the gate opens, it refuses what an earlier release would not carry out.
func (d *Draft) finishGate(next *config.Topology) error {
	d.change.Topology.Version = d.topology.Version
	if d.opensGate {
		d.change.Topology.Version = outcome.Newest
		d.note("upgrade", document.Settings, "", "")
	}
	for _, key := range []string{"spread_epochs", "webhooks"} {
		if !d.change.Topology.Gate().Writes(outcome.Recorded) && d.nextTopology.Keys()[key] != nil {
			return refuse(Conflict, "the cluster can have %s only once every store and packager is upgraded", key)
		}
	}
	if !d.change.Topology.Gate().Writes(outcome.Recorded) && len(next.Nodes().Gateways()) > 0 {
		return refuse(Conflict, "an encoder can have a `push` address only once every store and packager is upgraded")
	}
	if next.Nodes().HasTiebreaker() && !d.change.Topology.Gate().Writes(outcome.Recorded) {
		return refuse(Conflict, "a site can be a tiebreaker only once every store and packager is upgraded")
	}
	if !d.change.Topology.Gate().Writes(outcome.Recorded) && slices.ContainsFunc(next.Nodes().Outputs, config.Output.NeedsRecorded) {
		return refuse(Conflict, "an output can have cdns, carry_query, breaks or interstitials only once every store and packager is upgraded")
	}
	if d.change.Topology.Version >= outcome.Corrected {
		return nil
	}
	// The plan is as 1de96a6f left it, so /live/ is served whatever it says.
	written, err := document.ParseTopology(d.topology.Document)
	if err != nil {
		return err
	}
	_, servesLive := next.Nodes().Output(config.LiveOutput)
	_, removesLive := d.change.Topology.RemovedOutputs[config.LiveOutput]
	removesOther := len(d.change.Topology.RemovedOutputs) > 1 || len(d.change.Topology.RemovedOutputs) == 1 && !removesLive
	d.change.Topology.RemovedOutputs = nil
	if removesOther || !servesLive && !reflect.DeepEqual(written.Nodes().Outputs, next.Nodes().Outputs) {
		return refuse(Conflict, "until every store and packager is upgraded, no output can be removed, and /live/ stays open; wait, or name `live` in `outputs`")
	}
	return nil
}

// checkTrackKeys refuses a ladder that an earlier release could not read.
func (d *Draft) checkTrackKeys(ladder string, tracks document.Document) error {
	isFirstPlan := d.topology == nil
	for _, key := range []string{"wait", "copy", "preset"} {
		if !isFirstPlan && !d.topology.Gate().Writes(outcome.Recorded) && document.AnyHas(tracks, key) {
			return refuse(Conflict, "ladder %s: a track can have `%s` only once every store and packager is upgraded", ladder, key)
		}
	}
	return nil
}

// checkEncoderWaits refuses keys that an earlier release could not read.
func (d *Draft) checkEncoderWaits(e *edit) error {
	if d.topology.Gate().Writes(outcome.Recorded) || e.is == nil || e.is.EncoderWaits == (config.EncoderWaits{}) {
		return nil
	}
	return refuse(Conflict, "channel %s can have wait_for_encoder or trails only once every store and packager is upgraded", e.is.Name)
}

// checkPictures refuses keys that an earlier release could not read.
func (d *Draft) checkPictures(e *edit) error {
	if d.topology.Gate().Writes(outcome.Recorded) || e.is == nil || e.is.Pictures == (config.Pictures{}) {
		return nil
	}
	return refuse(Conflict, "channel %s can have slate_picture or thumbnails only once every store and packager is upgraded", e.is.Name)
}

// checkFeedKeys refuses those of a feed that an earlier release could not read.
func (d *Draft) checkFeedKeys(e *edit) error {
	if d.topology.Gate().Writes(outcome.Recorded) || e.is == nil || e.is.Feed == nil {
		return nil
	}
	if e.is.Feed.Colour != "" || e.is.Feed.DeclaresDelays() {
		return refuse(Conflict, "channel %s: a feed can have colour, delay or backup_delay only once every store and packager is upgraded", e.is.Name)
	}
	return nil
}
