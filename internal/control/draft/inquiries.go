package draft

import (
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Inquiry is a question that the plan cannot answer, and on which a change depends. The API puts it to a store before
// the change is proposed. A store that does not answer has no say, since a dead one must be removable.
type Inquiry struct {
	Store   string
	Channel *config.Channel // as it is before the change
	leaves  bool            // the change takes the channel from the store; otherwise it deletes or replaces the channel
}

// StoreSays is a store's word on a channel.
type StoreSays struct {
	Outgoing bool          // it has lately voted in place of its successor
	Top      timeline.Slot // one past the newest slot that it knows to be decided
}

// Check returns why a store's word rules the change out, or nil.
func (i Inquiry) Check(says StoreSays) error {
	switch {
	case i.leaves && says.Outgoing:
		return refuse(Mistake, "store %s has been voting on channel %s in place of its successor; start that one, and leave the move in the plan for the retention after it takes over", i.Store, i.Channel.Name)
	case !i.leaves && says.Top > i.Channel.First:
		return refuse(Mistake, "channel %s has started by its source's clock, so it stays as it is; give it an `end`", i.Channel.Name)
	}
	return nil
}

// Inquiries returns those of a finished draft.
func (d *Draft) Inquiries() []Inquiry { return d.inquiries }

func (d *Draft) inquire(e *edit, old, next *config.Cluster) {
	if e.before().Stage != state.Active || e.next.Stage == state.Archived {
		return
	}
	if e.is == nil || e.is.Fingerprint() != e.was.Fingerprint() {
		if !d.hasStarted(e.was) && e.was.First < e.was.SlotFrom(d.now.Add(old.MaxSourceSkew)) {
			for _, name := range old.Voters(e.was) {
				d.inquiries = append(d.inquiries, Inquiry{Store: name, Channel: e.was})
			}
		}
		return
	}
	for site := range outcome.Site(outcome.Sites) {
		staying := next.Lineage(site, e.is)
		for _, t := range old.Lineage(site, e.was) {
			if !slices.ContainsFunc(staying, func(stays config.Tenure) bool { return stays.Store == t.Store }) {
				d.inquiries = append(d.inquiries, Inquiry{Store: t.Store, Channel: e.was, leaves: true})
			}
		}
	}
}
