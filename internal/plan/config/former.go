package config

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Former is a node from which the plan has taken a channel, and which may hold the only copies of some undecided slots: an encoder's
// backlog, or what a store confirmed before it heard of its move. The plan has it until a Release. Until then the site's voter waits
// for it before it says that an old slot has no copy, and its drain is not over. It needs outcome.Recorded.
type Former struct {
	Site outcome.Site `json:"site"`
	Node string       `json:"node"`
	// From and To bound the slots that it may hold.
	From timeline.Slot `json:"from"`
	To   timeline.Slot `json:"to"`
	// Since is the revision of the channel's record before the change. It tells one handover from the next.
	Since uint64 `json:"since,omitempty"`
}

// Overlaps reports whether the node may hold any of the slots [from, to).
func (f Former) Overlaps(from, to timeline.Slot) bool { return f.From < to && from < f.To }

// Release says that a former holder has nothing more of a channel from a slot on. The holder itself says so of all its slots.
// An encoder's successor says so of those that it makes, since the former one may have gone on until then.
type Release struct {
	Channel string        `json:"channel"`
	Node    string        `json:"node"`
	Since   uint64        `json:"since,omitempty"`
	From    timeline.Slot `json:"from"`
}

// Release returns the word that the node holds nothing more of a channel.
func (f Former) Release(channel string) Release { return Release{channel, f.Node, f.Since, f.From} }

// Released returns the assignments once a release is recorded.
func (a Assignments) Released(r Release) Assignments {
	a.Former = keptFormer(a.Former, func(f *Former) bool {
		if f.Node == r.Node && f.Since == r.Since {
			f.To = min(f.To, r.From)
		}
		return f.From < f.To
	})
	return a
}

// FormerHolder returns a node's entry, if it is a former holder of the channel.
func (ch *Channel) FormerHolder(node string) (f Former, is bool) {
	i := slices.IndexFunc(ch.Assigned.Former, func(f Former) bool { return f.Node == node })
	if i < 0 {
		return f, false
	}
	return ch.Assigned.Former[i], true
}

// MayBeUnrecorded reports whether one of a site's encoders may be a former holder that the plan cannot list, because the gate is closed.
func (c *Cluster) MayBeUnrecorded(site outcome.Site, ch *Channel, e *Encoder) bool {
	if ch.Gate.Writes(outcome.Recorded) || e.Habits.NoProgressReports || e.Name == c.EncoderOf(site, ch) {
		return false
	}
	follows := e.Group == ch.Group || slices.Contains(ch.OtherEncoders, e.Group) || e.Name == c.HomeEncoder(site, ch)
	return follows && c.CanCut(site, ch, e.Name)
}

// keptFormer returns a copy of the entries that keep returns true for, with its changes. It is nil if there are none.
func keptFormer(all []Former, keep func(*Former) bool) (kept []Former) {
	for _, f := range all {
		if keep(&f) {
			kept = append(kept, f)
		}
	}
	return kept
}

// Handover is a change to the plan as it bears on one channel. Was is nil for a channel that it creates.
type Handover struct {
	Old, Next *Cluster
	Was, Is   *Channel
	Now       time.Time
	Revision  uint64 // of the channel's record before the change
}

// Former returns the channel's former holders after the change. Each node has one entry at most.
func (h Handover) Former() []Former {
	all := h.Is.Assigned.Former
	if h.Was != nil && h.Was.Fingerprint() != h.Is.Fingerprint() {
		h.Was, all = nil, nil // nodes drop what they have of another timeline
	}
	for site := range outcome.Site(outcome.Sites) {
		for _, added := range append(h.storesThatLose(site), h.encoderThatLoses(site)...) {
			all = keptFormer(all, func(f *Former) bool {
				if f.Node == added.Node {
					added.From = min(added.From, f.From)
				}
				return f.Node != added.Node
			})
			all = append(all, added)
		}
	}
	return keptFormer(all, h.stillLoses)
}

func (h Handover) encoderThatLoses(site outcome.Site) []Former {
	if h.Was == nil || !h.Was.IsCutByCluster() || h.Was.First > h.Was.SlotAt(h.Now.Add(h.Old.MaxSourceSkew)) {
		return nil
	}
	encoder := h.Old.EncoderOf(site, h.Was)
	if encoder == h.Next.EncoderOf(site, h.Is) {
		return nil
	}
	return []Former{{site, encoder, h.Is.First, Forever, h.Revision}}
}

// storesThatLose returns those whose tenures the change ends, now or later. Tidying an old move away ends none.
func (h Handover) storesThatLose(site outcome.Site) (all []Former) {
	present := h.Is.Present(h.Now)
	for _, t := range h.Next.Lineage(site, h.Is) {
		loses := t.To > max(present, h.Is.First)
		if h.Was != nil {
			endsAlike := func(old Tenure) bool { return old.Store == t.Store && old.To == t.To }
			hadIt := h.Old.Tenures(site, h.Was).At(t.To).Store == t.Store
			loses = (loses || hadIt) && !slices.ContainsFunc(h.Old.Lineage(site, h.Was), endsAlike)
		}
		from := t.To
		if h.Is.MendedAt(site, t.To) { // the voters do not wait for a late source to come so far
			from = min(from, present)
		}
		if loses && t.To < h.Is.End {
			all = append(all, Former{site, t.Store, max(from, h.Is.First), Forever, h.Revision})
		}
	}
	return all
}

// stillLoses leaves out a node that has left the plan, and the slots that a node has been given again.
func (h Handover) stillLoses(f *Former) bool {
	if h.Next.Encoder(f.Site, f.Node) != nil {
		return h.Is.IsCutByCluster() && f.Node != h.Next.EncoderOf(f.Site, h.Is)
	}
	line := h.Next.Lineage(f.Site, h.Is)
	if last := line.At(h.Is.End - 1); last.Store == f.Node {
		f.To = min(f.To, last.From)
	}
	return f.From < f.To && f.Node != "" && slices.ContainsFunc(line, func(t Tenure) bool { return t.Store == f.Node })
}
