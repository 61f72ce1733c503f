package status

import (
	"path"
	"slices"
	"time"

	"lockstep/internal/archive"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/storenode"
)

const certificateNotice = 30 * 24 * time.Hour

// Each check names the worst trouble first, since a node shows one reason.

// lateLossLasts is how long a store shows that it has dropped a late copy.
const lateLossLasts = 10 * time.Minute

func (n *Node) checkDisk(d storenode.DiskStatus) {
	switch why := d.Shortage(); {
	case d.Refusal != "" && why != "":
		n.worsen(Degraded, "is full and refuses new copies: %s", why)
	case d.Refusal != "" && d.Undersized() != "":
		n.worsen(Degraded, "is full and refuses new copies: %s", d.Undersized())
	case d.Refusal != "":
		n.worsen(Degraded, "refuses new copies: %s", d.Refusal)
	case why != "":
		n.worsen(Degraded, "is running out of room: %s", why)
	case d.Undersized() != "":
		n.worsen(Degraded, "%s", d.Undersized())
	}
	if d.Late.GivenUp > 0 && d.Late.GivenUpAgo < lateLossLasts {
		n.worsen(Degraded, "has dropped %d late copies that its disk had no room for or could not read; clips keep those gaps unless another site's encoder sent them", d.Late.GivenUp)
	}
	if d.Suspects > 0 {
		n.worsen(Degraded, "cannot read %d of its copies", d.Suspects)
	}
}

func (n *Node) checkArchive(region string, a archive.Status) {
	if a.Problem != "" {
		n.worsen(Degraded, "its archive does not count: %s", a.Problem)
	}
	n.checkRecordings(a)
	if r := a.Retention; r.Pending != 0 {
		n.worsen(Degraded, "will delete recordings older than %v from %s; undo that, or run `lockstep archive confirm --retention --region %s`",
			r.Pending, r.Due.UTC().Format(time.RFC3339), region)
	}
	if len(a.Releasing) > 0 {
		n.worsen(Degraded, "will delete more of channel %s (%d in all), whose retention is shortened or whose hold is dropped; undo that, or run `lockstep archive confirm --retention --region %s`",
			a.Releasing[0], len(a.Releasing), region)
	}
	for _, d := range a.Departures {
		n.worsen(Degraded, "cannot serve what only the removed region %s kept, which expires at %s; put that region back until another has copied it, or run `lockstep archive confirm --retention --region %s`",
			d.Region, d.Due.Format(time.RFC3339), d.Region)
	}
	switch {
	case a.Suspended:
		n.worsen(Degraded, "deletes no recordings; check the plan's retentions and holds, and run `lockstep control confirm`")
	case a.ExpiryWaits:
		n.worsen(Degraded, "its archive is growing, because expiry waits for the control log")
	case !a.ReprievedUntil.IsZero() && a.Retention.Keeps != 0:
		n.worsen(Degraded, "found recordings that the catalog did not know, and will delete those older than %v from %s; change that, or run `lockstep archive confirm --retention --region %s`",
			a.Retention.Keeps, a.ReprievedUntil.Format(time.RFC3339), region)
	}
	if a.KeptFor != "" {
		n.worsen(Degraded, "its archive is growing, because it keeps expired recordings until %s has them; get that region archiving, or take it out of the cluster file", a.KeptFor)
	}
	if a.Unfreed != "" {
		n.worsen(Degraded, "its retention frees nothing: %s", a.Unfreed)
	}
	if a.Filling > 0 {
		n.worsen(Degraded, "is refilling its archive of %s", count(a.Filling, "channel"))
	}
}

// checkRecordings names the worst fault of any channel. These come before notices, which last for a day and would hide them.
func (n *Node) checkRecordings(a archive.Status) {
	for _, ch := range a.Channels {
		if ch.Disagreement != "" {
			n.worsen(Degraded, "its archive of %s disagrees: %s", ch.Channel, ch.Disagreement)
		}
	}
	for _, ch := range a.Channels {
		if ch.Error != "" {
			n.worsen(Degraded, "cannot archive %s: %s", count(a.Failing, "channel"), ch.Error)
		}
	}
	for _, ch := range a.Channels {
		switch {
		case ch.Hole != "" && a.Holed > 1:
			n.worsen(Degraded, "its archive of %s has a hole: %s; %d channels have holes, and `lockstep archive verify` lists them", ch.Channel, ch.Hole, a.Holed)
		case ch.Hole != "":
			n.worsen(Degraded, "its archive of %s has a hole: %s", ch.Channel, ch.Hole)
		}
	}
}

func (n *Node) checkUpkeep(configRefusal string, certificateEnds, at time.Time) {
	if configRefusal != "" {
		n.worsen(Degraded, "refused the cluster file: %s", configRefusal)
	}
	if !certificateEnds.IsZero() && certificateEnds.Sub(at) < certificateNotice {
		n.worsen(Degraded, "its certificate ends on %s", certificateEnds.UTC().Format(time.DateOnly))
	}
}

func (n *Node) checkCallers(said *controlnode.Status, at time.Time) {
	if said != nil && said.CallerEnd.Holder != "" && said.CallerEnd.At.Sub(at) < certificateNotice {
		n.worsen(Degraded, "is called by %s, whose certificate ends on %s", said.CallerEnd.Holder, said.CallerEnd.At.UTC().Format(time.DateOnly))
	}
}

// refusal words why a store turned an encoder away.
func refusal(r storenode.Refusal) string {
	if r.Channel == "" {
		return r.Message
	}
	return path.Join(r.Channel, r.Track) + ": " + r.Message
}

// miss reports whether a store that answered shares slots with the named one that are not archived yet.
func (got answers) miss(name string) bool {
	for _, a := range got.stores {
		if slices.Contains(a.said.Disk.Missing, name) {
			return true
		}
	}
	return false
}
