package sim

import (
	"time"

	"lockstep/internal/plan/config"
)

// drawHabits gives a run's encoders the ways of real ones: none, the same at every site, or each its own.
func (w *world) drawHabits(c *config.Cluster) {
	alike, habits := w.dice.chance(0.5), w.drawEncoderHabits(c)
	if w.dice.chance(0.5) {
		return
	}
	for i := range c.Sites {
		if c.Sites[i].Encoders[0].Habits = habits; !alike {
			habits = w.drawEncoderHabits(c)
		}
	}
}

func (w *world) drawEncoderHabits(c *config.Cluster) (h config.Habits) {
	has := func(habit string) bool { return w.dice.chance(0.4) || habit == focus }
	h.Whole, h.NoResends, h.NoProgressReports = has("whole segments"), has("no resends"), has("no statements")
	if has("skewed tracks") {
		h.VideoLag = c.Channels[0].Duration() / pick[time.Duration](w.dice, 20, 5, 5)
	}
	if has("changing inits") {
		h.Restarts = pick(w.dice, config.NewDates, config.NewMeaning)
	}
	return h
}

func (w *world) markHabits(h config.Habits) {
	for habit, has := range map[string]bool{
		"whole segments": h.Whole, "no resends": h.NoResends, "no statements": h.NoProgressReports,
		"skewed tracks": h.VideoLag > 0, "changing inits": h.Restarts != config.SameInits,
	} {
		if has {
			w.mark("encoder: " + habit)
		}
	}
}

// owes reports whether an encoder keeps what its store has not taken, and says so.
func owes(h config.Habits) bool { return !h.NoResends && !h.NoProgressReports }

// dutiful makes every encoder one that owes, and leaves its other habits.
func dutiful(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		h := &c.Sites[i].Encoders[0].Habits
		h.NoResends, h.NoProgressReports = false, false
	}
}

// changingInits gives every encoder a new init segment at each start.
func changingInits(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		c.Sites[i].Encoders[0].Habits.Restarts = config.NewMeaning
	}
}

// wholeAndSkewed makes every encoder send whole segments, with video 400 ms behind audio.
func wholeAndSkewed(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		h := &c.Sites[i].Encoders[0].Habits
		h.Whole, h.VideoLag = true, 400*ms
	}
}

// waitingFocus has every seed use waitsForEncoders.
const waitingFocus = "waits for encoders"

// waitsForEncoders has every channel choose to pause while no encoder speaks.
func waitsForEncoders(_ *world, c *config.Cluster) {
	for _, ch := range c.Channels {
		ch.WaitForEncoder = longWait
	}
}
