package sim

import (
	"slices"
	"time"

	plandraft "lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// keepBlackingOut is an operator who starts, ends and removes blackouts throughout a run. A store often misses that for a while.
func (w *world) keepBlackingOut(d dice) {
	w.after(d.between(time.Second, 10*time.Second), func() {
		w.keepBlackingOut(d)
		if d.chance(0.5) {
			w.after(d.between(0, 15*time.Second), pick(d, w.stores...).missFiles())
		}
		w.editBlackouts(func(ch *config.Channel) {
			now := ch.SlotAt(w.began.Add(w.now))
			open := slices.IndexFunc(ch.Blackouts, func(b config.Blackout) bool { return b.To == config.Forever })
			switch {
			case open < 0 || d.chance(0.3):
				from := now + pick[int64](d, -5, 0, 0, 0, 1, 4)
				to := pick(d, max(from, now)+1, max(from, now)+4, config.Forever, config.Forever)
				ch.Blackouts = append(ch.Blackouts, config.Blackout{From: from, To: to, Outputs: pick(d, nil, []string{"abroad"})})
			case d.chance(0.8):
				ch.Blackouts[open].To = max(ch.Blackouts[open].From, now) + pick[int64](d, 1, 3)
			default:
				ch.Blackouts = nil
			}
		})
	})
}

// editBlackouts changes the first channel, in whole segments.
func (w *world) editBlackouts(edit func(*config.Channel)) bool {
	return w.publishFile(edited(w.cluster, func(c *config.Cluster) {
		ch := c.Channels[0]
		ch.Blackouts = slices.Clone(ch.Blackouts)
		inSegments(ch, edit)
		ch.BlackoutStarts = plandraft.KeptBlackoutStarts(ch)
	}))
}

// keepNotingStarts is the control log's leader.
func (w *world) keepNotingStarts() {
	w.after(250*ms, w.keepNotingStarts)
	reports := map[string][]presentation.BlackoutReport{}
	for _, s := range w.stores {
		if s.running() {
			reports[s.name] = s.core.BlackoutReports()
		}
	}
	for _, agreed := range presentation.AgreedStarts(reports) {
		for _, start := range agreed.Starts {
			w.noteStart(w.cluster.Channel(agreed.Channel), agreed.Edition, start)
		}
	}
}

func (w *world) noteStart(ch *config.Channel, edition uint64, start config.BlackoutStart) {
	starts, taken := plandraft.WithBlackoutStart(ch, edition, start)
	if !taken {
		return
	}
	committed := w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channel(ch.Name).BlackoutStarts = starts }))
	if committed {
		w.promiseBlackout(w.channel(ch.ID()), starts[len(starts)-1])
	}
}
