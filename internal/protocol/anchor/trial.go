package anchor

import "slices"

// An input that was placed on trust is on trial until its pictures have been seen to be in place. Its encoder makes slots, since only
// those can be compared, and its store takes none of them.

// trial is in memory only. The source is not remembered meanwhile, and that tells a restarted voter of it.
type trial struct {
	open  bool
	alone stopwatch // no other site has had the input
}

// IsOnTrial reports whether the site's copies from an input may be out of place.
func (v *Voter) IsOnTrial(i Input) bool { return v.inputs[i].trial.open }

// openTrial is called as an input is placed on trust.
func (v *Voter) openTrial(i Input, s *Scene) {
	v.inputs[i].trial = trial{open: v.placedFrom[i] != s.source(i)}
}

// resumeTrials is called as the voter starts. One whose record is from an older release has remembered no source, and has no trial to resume.
func (v *Voter) resumeTrials(s *Scene) {
	for i := range Inputs {
		if s.Upgraded && v.delays[i].Abs() > leastJump {
			v.openTrial(i, s)
		}
	}
}

// leavesTimeToPeers reports whether the input is on trial, while a site that is not tells the time. Were it to set the time, it
// would be in step with itself, and so end its trial. No site that is within leastJump of the time is on trial.
func (v *Voter) leavesTimeToPeers(i Input, s *Scene) bool {
	return v.IsOnTrial(i) && slices.ContainsFunc(v.current(s), func(p *peer) bool {
		return p.Clock.Basis == ByFeed && p.Inputs[i].Delay.Abs() <= leastJump
	})
}

// closeTrial ends one whose input is borne out, or has long been the only one, and so has nothing to be out of step with.
func (v *Voter) closeTrial(i Input, stamps stamping, s *Scene) {
	t, placed := &v.inputs[i].trial, v.inputs[i].standing == Placed
	alone := t.alone.note(placed && v.placedPeers(i, s) == 0, s.Now) >= strayAfter
	if placed && (alone || s.BorneOut[i] || stamps == stampedAlike || v.delays[i].Abs() <= leastJump) {
		t.open = false
	}
}
