//go:build system

package drills

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

var (
	logsKeptIn   = regexp.MustCompile(`The nodes' logs are in (.+)\.\n`)
	storeStarted = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg="store started"`)
)

// restart is the time from when a drill started a site's store again until that said it had started.
type restart struct{ from, to time.Time }

// slowRestarts returns those of a failed drill that took over a limit. Each site has one store.
func slowRestarts(t *testing.T, output string, r drill.Report, limit time.Duration) (slow []restart) {
	kept := logsKeptIn.FindStringSubmatch(output)
	for _, o := range r.Faults.Outages {
		if kept == nil || o.Part != judge.Store {
			continue
		}
		log, err := os.ReadFile(filepath.Join(kept[1], o.Place+"-store-1.log"))
		rig.Must(t, err)
		for _, line := range storeStarted.FindAllSubmatch(log, -1) {
			started, err := time.Parse(time.RFC3339Nano, string(line[1]))
			rig.Must(t, err)
			if started.After(o.From) {
				if started.Sub(o.To) > limit {
					slow = append(slow, restart{o.To, started})
				}
				break
			}
		}
	}
	return slow
}

// isLateByASlowStart is for only-copy-away, whose two stores return at 33 s. It demands that one took over half a second
// to start, that live was back within 5 s of that and a segment, and that nothing else was wrong.
func isLateByASlowStart(t *testing.T, output string, r drill.Report) bool {
	const returnAt, resumption, segment, promisedLag = 33, 5, 2, 6
	back := 0.0
	for _, slow := range slowRestarts(t, output, r, time.Second/2) {
		if slow.from.Sub(r.Start).Seconds() < returnAt+resumption {
			back = max(back, slow.to.Sub(r.Start).Seconds()+resumption+segment)
		}
	}
	isTooLate := func(p judge.Point) bool {
		return p.At+max(p.Media.Worst, p.Gaps.Worst)/1000 > max(back, p.At+promisedLag)
	}
	isAfterwards := func(v judge.Violation) bool { return v.At > back }
	return back > 0 && isOnlyHeldUp(r) && !slices.ContainsFunc(r.Series, isTooLate) && !slices.ContainsFunc(r.Examples, isAfterwards)
}

// isLostByASlowStart demands that a drill has only avoidable gaps, and in no other slots than those for which the
// other sites were waiting while a store took over a second to start.
func isLostByASlowStart(t *testing.T, output string, r drill.Report) bool {
	const lastDeadline = 4750 * time.Millisecond
	slow := slowRestarts(t, output, r, time.Second)
	isUnexplained := func(at float64) bool {
		end := r.Start.Add(time.Duration(at * float64(time.Second)))
		return !slices.ContainsFunc(slow, func(s restart) bool { return s.to.After(end) && s.from.Before(end.Add(lastDeadline)) })
	}
	isOtherGap := func(p judge.Point) bool { return p.Gaps.Count > 0 && isUnexplained(p.At) }
	isOther := func(v judge.Violation) bool { return v.Kind != judge.AvoidableGap || isUnexplained(v.At) }
	return len(r.Failures) == 0 && len(r.Examples) > 0 && !slices.ContainsFunc(r.Examples, isOther) && !slices.ContainsFunc(r.Series, isOtherGap)
}
