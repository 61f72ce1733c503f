package verdict

import (
	"fmt"

	"lockstep/audit/record"
)

type follower struct {
	node, track int32
	form        string
}

// lateness checks promise 5 for each follower of a channel. A slot is late if, after its end, the packager owed the
// promise for over three segments on end and had not listed it.
func (j *judge) lateness(channel int32, all []*record.Manifest) {
	ch := j.cluster.Channels[channel]
	first := max(ch.First, ch.SlotAt(j.Start)+1)
	var ends []record.Millis // of the slots from first on
	for slot := first; j.At(ch.Start(slot+1)) <= j.End; slot++ {
		ends = append(ends, j.At(ch.Start(slot+1)))
	}
	listedAt := map[follower][]record.Millis{}
	for _, m := range all {
		if !m.Follower {
			continue
		}
		f := follower{m.Node, m.Track, formOf(m)}
		times := listedAt[f]
		for parsed(m) && len(times) < len(ends) && first+int64(len(times)) <= m.Last {
			times = append(times, m.Got())
		}
		listedAt[f] = times
	}
	regions, forms := map[string]bool{}, map[string]bool{}
	bound := 3 * j.segment(channel)
	for f, times := range listedAt {
		name := j.cluster.Nodes[f.node].Name
		if forms[f.form] = true; f.form == liveHLS {
			regions[j.cluster.Nodes[f.node].Place] = true
		}
		owed := j.owedSince
		if f.form == liveHLS || f.form == liveMPD {
			owed = j.owedFor
		}
		for i, end := range ends {
			at := j.End
			if i < len(times) {
				at = times[i]
			}
			var waited record.Millis
			for t := at; t > end; {
				run := owed(channel, f.node, t)
				waited = max(waited, min(run, t-end))
				t -= max(run, tick)
			}
			j.require(waited <= bound, Late, slotKey(channel, f.track, first+int64(i)), at, func() string {
				return fmt.Sprintf("%s took %d ms in %s, of which %d on end with two healthy sites", name, at-end, f.form, waited)
			})
			if waited > bound {
				j.report.Counts["late: "+f.form]++
			}
			if i < len(times) {
				j.noteLag(f.form, slotKey(channel, f.track, first+int64(i)), end, at, waited)
			}
		}
	}
	j.require(len(regions) == len(j.cluster.Regions), Unobserved, key{channel: channel}, j.End, func() string { return "a region was not followed" })
	j.require(len(forms) == 4, Unobserved, key{channel: channel}, j.End, func() string { return "HLS or DASH was not followed, live or with start=" })
	j.noteDASH(channel, listedAt)
}

// noteDASH notes how long after its first live playlist a packager's live MPD had each slot, while it owed promise 5.
func (j *judge) noteDASH(channel int32, listedAt map[follower][]record.Millis) {
	for f, times := range listedAt {
		if f.form != liveMPD {
			continue
		}
		for i, at := range times {
			first := at
			for track := range j.cluster.Channels[channel].Tracks {
				if hls := listedAt[follower{f.node, int32(track), liveHLS}]; i < len(hls) {
					first = min(first, hls[i])
				}
			}
			j.report.Lags[lagDASH] = append(j.report.Lags[lagDASH], Lag{at, min(at-first, j.owedFor(channel, f.node, at))})
		}
	}
}

func (j *judge) noteLag(form string, k key, end, at, waited record.Millis) {
	kind := lagHealthy
	switch {
	case waited < at-end:
		j.report.Lags[lagResuming+form] = append(j.report.Lags[lagResuming+form], Lag{at, waited})
		return
	case form != liveHLS:
		return
	case j.listed[k].Gap:
		kind = lagGap
	case !j.allInTouch(k.channel, end, at):
		kind = lagSiteDown
	}
	j.report.Lags[kind] = append(j.report.Lags[kind], Lag{at, at - end})
}
