package archivesim

// This file says which spans each fault excuses, and in which region.

// destroy notes that a region's archive is being taken away.
func (j *judge) destroy(r *region) {
	for _, c := range j.channels {
		j.take(r, c, r.mounted.channels[c.n].present())
	}
}

func (j *judge) take(r *region, c *channel, lost spans) {
	j.destroyed[r.n][c.n] |= lost
	j.harmed[r.n][c.n] |= lost
	j.withhold(c, lost)
}

// withhold notes that a source of some spans has failed the regions that lack them.
func (j *judge) withhold(c *channel, withheld spans) {
	for _, r := range j.regions {
		j.harmed[r.n][c.n] |= withheld &^ r.mounted.channels[c.n].whole()
	}
}

// rot notes a loss that only the next listing can show.
func (j *judge) rot(r *region, c *channel, lost spans) {
	lost &= j.decided(c)
	j.take(r, c, lost)
	j.unseen[r.n][c.n] |= lost
}

// strayed notes that a call about some spans went to another place than the packager's. If its own is back before it
// looks, nothing tells it.
func (j *judge) strayed(r *region, c *channel, touched spans) { j.rot(r, c, touched) }

// isImpaired reports whether a fault may keep a region from recording or from answering others.
func (r *region) isImpaired() bool {
	faults := r.down + r.slow + r.capacity
	for _, p := range r.packagers {
		faults += p.dead + p.paused + p.cutOff
	}
	return faults > 0 || r.left
}

// noteDelays excuses what the faults in force keep a region from getting, since it may expire elsewhere meanwhile.
func (j *judge) noteDelays() {
	for _, c := range j.channels {
		var inReach spans
		for _, s := range j.stores {
			if s.down == 0 {
				inReach |= s.copies[c.n]
			}
		}
		for _, r := range j.regions {
			if r.isImpaired() {
				has := r.mounted.channels[c.n].whole()
				j.harmed[r.n][c.n] |= j.decided(c) &^ has
				j.withhold(c, has&^inReach)
			}
		}
		j.withhold(c, j.stored(c)&^inReach)
	}
}

// inheritHarm follows a commit. A region that comes to owe what another owes takes on that one's losses too.
func (j *judge) inheritHarm() {
	for _, c := range j.channels {
		var lost spans
		for _, r := range j.regions {
			lost |= j.harmed[r.n][c.n]
			if r.left {
				lost |= r.mounted.channels[c.n].whole()
			}
		}
		for _, r := range j.present() {
			_, before, _ := j.wanted(j.log.newest()-1, r, c)
			_, after, _ := j.wanted(j.log.newest(), r, c)
			j.harmed[r.n][c.n] |= after &^ before & lost &^ r.mounted.channels[c.n].whole()
		}
	}
}
