package verdict

import "lockstep/audit/record"

// waitForSite is how long an old slot waits for the only site that may have it.
const waitForSite = 300_000

// backlog reports whether neither of the other two sites' stores got a slot, and they did not meet until it had
// left the live window. Media then wins over time: they must wait for this site.
func (j *judge) backlog(k key, site int) bool {
	start, _ := j.span(k)
	a, b := (site+1)%3, (site+2)%3
	for t, until := start, j.liveUntil(k); t < until; t += tick {
		if j.linked(j.stores[k.channel][a], j.stores[k.channel][b], t, t) {
			return false
		}
	}
	return j.wentWithout(k, a) && j.wentWithout(k, b)
}

// wentWithout reports whether a site has no input, or that dropped out in a slot, or its store was down for all of it.
func (j *judge) wentWithout(k key, site int) bool {
	start, end := j.span(k)
	store := j.stores[k.channel][site]
	for t := start; t <= end; t += tick {
		if j.linked(store, store, t, t) {
			return !j.encodes(site) || j.dropped(k, site, -dropMargin, record.Drop)
		}
	}
	return true
}

// waits are the times at which a channel has such a slot, and its site has not met another since.
func (j *judge) waits(channel int32) spans {
	if found, ok := j.waited[channel]; ok {
		return found
	}
	var found spans
	ch, s := j.cluster.Channels[channel], j.stores[channel]
	for slot := ch.SlotAt(j.Start); slot < ch.SlotAt(j.Time(j.End)); slot++ {
		_, end := j.slotSpan(channel, slot)
		for site := range s {
			if !j.backlog(slotKey(channel, 0, slot), site) {
				continue
			}
			t := end
			for t < end+waitForSite && !j.linked(s[site], s[(site+1)%3], t, t) && !j.linked(s[site], s[(site+2)%3], t, t) {
				t += tick
			}
			found = append(found, span{end, t - tick})
		}
	}
	j.waited[channel] = found
	return found
}

// owedSince is owedFor for a manifest with start=, which may span such a slot and then has to wait with it.
func (j *judge) owedSince(channel, packager int32, at record.Millis) record.Millis {
	owed := j.owedFor(channel, packager, at)
	for _, wait := range j.waits(channel) {
		if wait.from <= at {
			owed = min(owed, max(0, at-wait.to))
		}
	}
	return owed
}
