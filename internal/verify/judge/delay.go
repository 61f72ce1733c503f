package judge

import "time"

// delays returns, by init segment, how long after their decode time the bodies that were read are shown.
func (t *track) delays() map[string]int64 {
	bySlot, byInit := map[int64]int64{}, map[string]int64{}
	for _, p := range t.playlists {
		for _, r := range p.Reads {
			if r.Shape.Sound && !r.Shape.Filler {
				bySlot[r.Slot] = r.Shape.Delay
			}
		}
	}
	for _, p := range t.playlists {
		for _, e := range p.Entries {
			if delay, read := bySlot[e.Slot]; read && !e.Gap {
				byInit[e.Init] = delay
			}
		}
	}
	return byInit
}

// undelayed moves an entry from when its segment is shown to when it is decoded. The two differ for
// a real encoder that reorders frames. If no body shows by how much, it is taken from the entry.
func (t *track) undelayed(e Entry, dash bool, delays map[string]int64) Entry {
	if !t.channel.External {
		return e
	}
	ticks, known := delays[e.Init]
	if want := t.boundsOf(e, e.Slot); !known && e.Date != 0 {
		stated := min(max(time.Duration(e.Date-want.Date), 0), t.grid.Segment()/2)
		ticks = int64(stated) * t.timescale / 1e9
		if dash {
			ticks = min(max(e.Name-want.Name, 0), int64(t.grid.Segment()/2)*t.timescale/1e9)
		}
	}
	if e.Date != 0 {
		e.Date -= ticks * 1e9 / t.timescale
	}
	if dash {
		e.Name -= ticks
	}
	return e
}
