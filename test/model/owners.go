package model

// ShareWithLatecomers leaves out the rule for sharing an owner's manifest.
const ShareWithLatecomers Flaw = "a home's answer is shared with requests that came after the question"

// SearchOwners has a packager serve two viewers through a channel's owner, while the edge moves on.
// A viewer has seen the newest edge anywhere when its request arrives, and the owner's answer is fresh when it is made.
func SearchOwners(flaw Flaw) Result { return explore(owners{flaw}) }

type owners struct{ flaw Flaw }

type ownersState struct {
	edge            uint8
	viewers         [2]viewer
	asked, answered bool
	answer          uint8
	wentBack        bool
}

type viewer struct {
	waiting, beforeQuestion bool
	seen                    uint8
}

func (m owners) moves(s ownersState, do func(string, ownersState)) {
	if s.edge < 3 {
		do("a slot is listed", changed(s, func(s *ownersState) { s.edge++ }))
	}
	for i, v := range s.viewers {
		if !v.waiting {
			do("a request arrives", changed(s, func(s *ownersState) { s.viewers[i] = viewer{waiting: true, seen: s.edge} }))
		}
	}
	switch {
	case !s.asked:
		do("the packager asks the home", changed(s, func(s *ownersState) {
			s.asked, s.viewers[0].beforeQuestion, s.viewers[1].beforeQuestion = true, s.viewers[0].waiting, s.viewers[1].waiting
		}))
	case !s.answered:
		do("the home answers", changed(s, func(s *ownersState) { s.answered, s.answer = true, s.edge }))
	default:
		do("the answer is shared", changed(s, func(s *ownersState) {
			for i, v := range s.viewers {
				if v.waiting && (v.beforeQuestion || m.flaw == ShareWithLatecomers) {
					s.viewers[i], s.wentBack = viewer{}, s.wentBack || s.answer < v.seen
				}
			}
			s.asked, s.answered = false, false
		}))
	}
}

func (owners) wrong(s ownersState) string {
	if s.wentBack {
		return "a viewer goes back"
	}
	return ""
}
