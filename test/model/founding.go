package model

import (
	"fmt"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/voterset"
)

// Rules of a site's first membership that can be left out.
const (
	FilesWord      Flaw = "a store takes the first seat that its file gives it"
	TrustsPlan     Flaw = "a turn that is still to come counts as older than the channel"
	TrustsOldFile  Flaw = "a turn counts as begun by a file that may be out of date"
	HandsOnAndSits Flaw = "a store that handed the seat on takes it when its file changes"
	SkipsAhead     Flaw = "the seat is handed straight to the last in line"
	ForgetsFounds  Flaw = "a store that lost its disk founds the channel again"
)

// SearchFounding adds a channel while the stores of one site change. It runs the production bench.Line.
//
// Moves are planned and called off until their time has come. Each store skips any files, and may get an old
// one at any time. One store at most may take the first membership, and one must if no disk is lost. The first voter set
// is those of the three sites, which do not affect each other.
func SearchFounding(flaw Flaw) Result { return explore(founding{flaw}) }

type founding struct{ flaw Flaw }

const (
	founders = 3 // store 0 has the channel's place at first, and store n may take over at time n
	editions = 5
)

type siteFile struct {
	moves   [founders]bool
	channel bool
}

type founder struct {
	file                uint8
	begun               [founders]bool // moves that it saw pass before it had the channel
	found, awaits, sits bool
	heir                uint64
	lostState           bool
}

type foundingState struct {
	files       [editions]siteFile
	newest, now uint8
	inForce     uint8 // the newest file when time last passed
	stores      [founders]founder
	seated      uint8 // lives that have sat
	lostDisk    bool
}

func (f siteFile) line() voterset.Line {
	line := voterset.Line{{Store: 1}}
	for n, planned := range f.moves {
		if planned {
			line = append(line, voterset.Turn{Store: uint64(n + 1), From: int64(n)})
		}
	}
	return line
}

func (m founding) moves(s foundingState, do func(string, foundingState)) {
	m.operatorMoves(s, do)
	for me, at := range s.stores {
		step := func(what string, change func(*foundingState)) {
			do(fmt.Sprintf("store %d %s", me, what), changed(s, change))
		}
		for file := at.file; file <= s.newest; file++ {
			step(fmt.Sprintf("runs with file %d, %+v", file, s.files[file]), func(s *foundingState) { m.run(s, me, file) })
		}
		if at.awaits && s.handedTo(me) {
			step("is handed the seat", func(s *foundingState) { m.inherit(s, me) })
		}
		if !s.lostDisk {
			step("loses its disk", func(s *foundingState) {
				s.stores[me], s.lostDisk = founder{file: at.file, lostState: m.flaw != ForgetsFounds}, true
			})
		}
	}
}

func (founding) operatorMoves(s foundingState, do func(string, foundingState)) {
	if s.now+1 < founders {
		do("time passes", changed(s, func(s *foundingState) { s.now, s.inForce = s.now+1, s.newest }))
	}
	if s.newest+1 == editions {
		return
	}
	publish := func(what string, edit func(*foundingState, *siteFile)) {
		do(what, changed(s, func(s *foundingState) {
			s.files[s.newest+1] = s.files[s.newest]
			s.newest++
			edit(s, &s.files[s.newest])
		}))
	}
	if !s.files[s.newest].channel {
		publish("the channel is added", func(_ *foundingState, f *siteFile) { f.channel = true })
	}
	for n := s.now + 1; n < founders; n++ {
		if s.files[s.newest].moves[n] {
			publish(fmt.Sprint("move ", n, " is called off"), func(_ *foundingState, f *siteFile) { f.moves[n] = false })
		} else {
			publish(fmt.Sprint("move ", n, " is planned"), func(_ *foundingState, f *siteFile) { f.moves[n] = true })
		}
	}
}

func (s *foundingState) handedTo(me int) bool {
	return slices.ContainsFunc(s.stores[:], func(other founder) bool { return other.heir == uint64(me+1) })
}

func (m founding) run(s *foundingState, me int, file uint8) {
	at, id := &s.stores[me], uint64(me+1)
	at.file = file
	line := s.files[file].line()
	switch {
	case !s.files[file].channel && file < s.inForce && m.flaw != TrustsOldFile: // its peers show it a newer one
	case !s.files[file].channel:
		for n, planned := range s.files[file].moves {
			at.begun[n] = planned && (n <= int(s.now) || m.flaw == TrustsPlan)
		}
	case !at.found:
		var begun []timeline.Slot
		for n := range at.begun {
			if at.begun[n] {
				begun = append(begun, int64(n))
			}
		}
		at.found, at.awaits, at.begun = true, !at.lostState, [founders]bool{}
		if at.awaits && (line.Starts(id, begun) || m.flaw == FilesWord && line[len(line)-1].Store == id) {
			m.inherit(s, me)
		}
	case m.flaw == HandsOnAndSits && at.heir != 0 && !at.sits:
		m.inherit(s, me)
	}
}

func (m founding) inherit(s *foundingState, me int) {
	at, id := &s.stores[me], uint64(me+1)
	line := s.files[at.file].line()
	heir := line.Heir(id)
	if m.flaw == SkipsAhead && heir != id {
		heir = line[len(line)-1].Store
	}
	if at.awaits = false; heir != id {
		at.heir = heir
		return
	}
	at.sits = true
	s.seated++
}

func (founding) wrong(s foundingState) string {
	if s.seated > 1 {
		return "a site's first seat is taken twice"
	}
	for me, at := range s.stores {
		if !at.found || at.awaits && s.handedTo(me) {
			return ""
		}
	}
	if s.seated == 0 && !s.lostDisk {
		return "nobody takes a site's first seat"
	}
	return ""
}
