package verdict

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockstep/audit/record"
)

// outlet is one channel on one output.
type outlet struct {
	*judge
	name    string
	channel int32
	slates  map[int64]bool    // whether each slot was first seen hidden
	bodies  map[string]uint64 // by track and path
	newest  []record.View     // playlists, each with a higher edge than the one before
}

// outputs checks each output against live, its own settings and its blackouts.
func (j *judge) outputs() {
	outlets := map[string]*outlet{}
	for _, v := range slices.SortedFunc(slices.Values(j.Views), func(a, b record.View) int { return cmp.Compare(a.Got(), b.Got()) }) {
		id := fmt.Sprint(v.Output, "/", v.Channel)
		if outlets[id] == nil {
			outlets[id] = &outlet{judge: j, name: v.Output, channel: v.Channel, slates: map[int64]bool{}, bodies: map[string]uint64{}}
		}
		o := outlets[id]
		switch {
		case v.Unknown():
			o.check(v.Path != "" || !o.owed(v), OutputLate, v, v.Slot, "refused")
		case v.Intruder:
			o.check(v.Status == http.StatusForbidden, IntruderServed, v, v.Slot, "with no secret")
		case !j.cluster.Outputs[v.Output].Has(j.cluster.Channels[v.Channel].Tracks[v.Track]):
			o.check(v.Status == http.StatusNotFound, WrongOutput, v, v.Slot, "the filter leaves it out")
		case v.Path == "":
			o.playlist(v)
		default:
			o.body(v)
		}
	}
}

func (o *outlet) check(holds bool, check Check, v record.View, slot int64, why string) {
	o.require(holds, check, slotKey(v.Channel, v.Track, slot), v.Got(), func() string {
		return fmt.Sprintf("%s: output %s, %s: %s", why, v.Output, cmp.Or(v.Path, "playlist"), o.answer(v.Exchange))
	})
}

// slots is a length in whole segments, rounded up.
func (o *outlet) slots(d time.Duration) int64 {
	segment := o.cluster.Channels[o.channel].Segment()
	return int64((d + segment - 1) / segment)
}

// due is when a slot may first be given out, at the soonest.
func (o *outlet) due(slot int64) record.Millis {
	_, end := o.slotSpan(o.channel, slot+o.slots(o.cluster.Outputs[o.name].Delay))
	return end
}

// owed is inService for a playlist that, like one with start=, may have to wait for old slots.
func (o *outlet) owed(v record.View) bool {
	return o.owedSince(v.Channel, v.Node, v.Got()) > v.Took+3*o.segment(v.Channel)
}

func (o *outlet) playlist(v record.View) {
	o.check(v.Done() && v.Problem == "", WrongOutput, v, v.Slot, "no playlist")
	if len(v.Entries) == 0 {
		return
	}
	output := o.cluster.Outputs[o.name]
	if output.Window > 0 {
		first := max(o.cluster.Channels[o.channel].First, v.Slot+1-o.slots(output.Window))
		oldest := v.Entries[slices.IndexFunc(v.Entries, func(e record.Entry) bool { return !e.Part })]
		o.check(oldest.Slot == first, WrongOutput, v, oldest.Slot, "its window starts elsewhere")
	}
	if output.Delay > 0 {
		o.check(o.due(v.Slot) <= v.Got()+o.lead(), TooEarly, v, v.Slot, "listed")
	}
	o.check(!o.owed(v) || v.Sent <= o.due(v.Slot+1)+3*o.segment(o.channel), OutputLate, v, v.Slot+1, "not listed")
	ahead := slices.ContainsFunc(o.newest, func(n record.View) bool { return n.Slot > v.Slot && n.Got() <= v.Sent })
	o.check(!ahead, OutputBackwards, v, v.Slot, "an earlier answer had more")
	if len(o.newest) == 0 || v.Slot > o.newest[len(o.newest)-1].Slot {
		o.newest = append(o.newest, v)
	}
	for _, e := range v.Entries {
		slot := e.Slot
		if e.Part {
			slot /= o.cluster.Channels[o.channel].Parts
		}
		o.hidden(v, slot, e.Slate)
		live, ok := o.listed[key{o.channel, v.Track, e.Slot, e.Part}]
		if !ok {
			continue
		}
		e.Channel = o.channel
		if e.Slate {
			live.Slate, live.Gap, live.Init = true, false, e.Init
		}
		o.check(e == live.Entry, WrongOutput, v, slot, "live has another entry")
	}
}

// lead is how far a channel's time may run ahead of the observer's clock. A reconnect can put a push's about 3 s further.
func (o *outlet) lead() record.Millis {
	if o.cluster.Channels[o.channel].Pushed {
		return 3500
	}
	return 500
}

func (o *outlet) body(v record.View) {
	live, listed := o.listed[slotKey(o.channel, v.Track, v.Slot)]
	delayed := o.cluster.Outputs[o.name].Delay > 0
	switch {
	case v.Done():
		id := fmt.Sprint(v.Track, "/", v.Path)
		o.bodies[id] = cmp.Or(o.bodies[id], v.Live, v.Hash)
		o.check(v.Hash == o.bodies[id] && v.Hash == cmp.Or(v.Live, v.Hash), WrongOutput, v, v.Slot, "it has two bodies")
		o.hidden(v, v.Slot, v.Slate)
		if delayed {
			o.check(o.due(v.Slot) <= v.Got()+o.lead(), TooEarly, v, v.Slot, "served")
		}
	case v.Status == http.StatusGone && !v.Slate:
		if listed && !live.Gap {
			o.hidden(v, v.Slot, true)
		}
	default:
		released := slices.ContainsFunc(o.newest, func(n record.View) bool { return n.Slot >= v.Slot && n.Got() <= v.Sent })
		o.check(v.Status == http.StatusNotFound && delayed && !released, WrongOutput, v, v.Slot, "denied")
	}
}

// hidden takes note that an answer hid a slot's programme, or showed it.
func (o *outlet) hidden(v record.View, slot int64, slate bool) {
	if _, seen := o.slates[slot]; !seen {
		o.slates[slot] = slate
	}
	o.check(o.slates[slot] == slate, WrongOutput, v, slot, "one answer hides it, and another does not")
	var asked, confirmed bool
	if o.name == record.BlackedOut {
		asked, confirmed = o.blackedOut(o.channel, slot)
	}
	if confirmed {
		o.check(slate, BlackoutLeak, v, slot, "the API said that it is hidden")
	}
	if slate {
		o.check(asked, BlackoutInvented, v, slot, "nobody asked to hide it")
	}
}

// blackedOut reports whether a user asked to hide a slot, and whether the API said that it is hidden.
func (j *judge) blackedOut(channel int32, slot int64) (asked, confirmed bool) {
	for _, b := range j.Blackouts {
		if b.Channel == channel && b.First <= slot && slot <= b.Last {
			asked, confirmed = asked || !b.Confirmed, confirmed || b.Confirmed
		}
	}
	return asked, confirmed
}
