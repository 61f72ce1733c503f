package draft

import (
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// Handover gives a channel other owners in one region.
type Handover struct {
	Channel string    `json:"-"`
	Region  string    `json:"region"`
	Owners  [2]string `json:"owners"`
	Reason  string    `json:"reason"`
}

// HandOver adds a handover to the change. It needs no notice, since packagers cast no votes. If it returns an error, the draft is as it was.
func (d *Draft) HandOver(h Handover) error {
	record, ch, err := d.parsed(h.Channel)
	if err != nil {
		return err
	}
	if record.Stage != state.Active {
		return refuse(Mistake, "channel %s is %s", h.Channel, record.Stage)
	}
	nodes, _ := d.nodes() // parsed has checked it
	c, earlier := nodes.Nodes(), d.edits[state.ChannelKey(h.Channel)]
	if earlier != nil {
		ch.Assigned = c.Resolve(earlier.next.Assigned)
	}
	were := c.Owners(h.Region, ch)
	ch.Assigned = c.WithOwners(ch, h.Region, h.Owners)
	if c.Owners(h.Region, ch) != h.Owners || h.Owners[0] == h.Owners[1] {
		return refuse(Mistake, "channel %s: %v are not two packagers of %s", h.Channel, h.Owners, h.Region)
	}
	if were != h.Owners {
		d.assign(h.Channel, ch.Assigned)
		d.note("reassign", document.Channel, h.Channel, canonical(struct {
			Handover
			Were [2]string `json:"was_owners"`
		}{h, were}))
	}
	return nil
}
