package transcoder_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
)

var inputSeeds = flag.Uint64("input-seeds", 6, "how many histories TestInputIsOnAirOrInANamedFile plays")

// decideByCopies has the stores say that a slot has aired if some site has made it, and is lost once it is overdue and nobody owes it.
// They say nothing while they are apart.
func (all *sites) decideByCopies() {
	all.answerAsks = func(asks []wire.Pending, reply *wire.Reply) {
		if all.cutOff || slices.Contains(all.down[1:], true) {
			return
		}
		for track := range 2 {
			var aired, lost span.Set[timeline.Slot]
			for from, to := range wire.SetOf(asks).Intersect(span.Range(0, first+int64(all.frame/perSlot)-2)).Ranges() {
				for n := from; n < to; n++ {
					if slices.ContainsFunc(all.at[:], func(p *place) bool { return p.copies[track][n] != nil }) {
						aired = aired.Union(span.Range(n, n+1))
					} else {
						lost = lost.Union(span.Range(n, n+1))
					}
				}
			}
			reply.Aired, reply.Lost = append(reply.Aired, wire.RangesOf(aired)), append(reply.Lost, wire.RangesOf(lost))
		}
	}
}

// picturesInFiles returns the numbers of those that a player would find in a site's files, joined in the order of their names.
func (p *place) picturesInFiles() map[int]bool {
	found := map[int]bool{}
	d := mpegts.Demuxer{OnUnit: func(u mpegts.Unit) {
		if u.Stream.Kind == mpegts.Pictures {
			found[int(binary.BigEndian.Uint32(u.Data[6:])%(1<<28))] = true
		}
	}}
	names, _ := p.disk.List()
	for _, name := range names {
		_, _ = d.Write(p.disk[name].Bytes)
	}
	return found
}

func (all *sites) picturesInCopies() map[int]bool {
	found := map[int]bool{}
	for _, p := range all.at {
		for _, chunks := range p.copies[0] {
			samples, _ := cmaf.Samples(slices.Concat(chunks[1:]...), cmaf.Init{TrackID: 1})
			for _, s := range samples {
				found[int(binary.BigEndian.Uint32(s.Data)%(1<<28))] = true
			}
		}
	}
	return found
}

// stop ends a site's encoder in good order, and starts another.
func (all *sites) stop(i int) {
	all.at[i].SaveInput()
	_ = all.at[i].tape.Work(all.now(i).Wall, nil) // its folder never fails
	all.restart(i)
}

func TestInputIsOnAirOrInANamedFile(t *testing.T) {
	t.Parallel()
	for seed := range *inputSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 11))
			all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
			all.decideByCopies()
			all.play(3*perSlot, a)
			unsent, isStarved := map[int]bool{}, false
			play := func(frames int) {
				for range frames {
					all.play(1, a)
					for _, p := range all.at {
						for _, c := range p.ffmpegs {
							c.paused = isStarved && !c.killed
						}
					}
				}
			}
			var history []string
			for range 7 {
				what := []string{"jump", "jump back", "restart", "starve", "cut", "stores", "hold up", "lose"}[random.IntN(8)]
				switch history = append(history, fmt.Sprint(what, " at ", a.picture)); what {
				case "jump":
					a.jumpIn(0, time.Hour)
				case "jump back":
					a.jumpIn(0, -time.Duration(3+random.IntN(20))*time.Second)
				case "restart":
					for i := range all.at {
						all.stop(i)
					}
					unsent[a.picture-1], unsent[a.picture] = true, true // no process has both the bytes and what ends them
				case "starve":
					isStarved = !isStarved
				case "cut":
					all.cutOff = !all.cutOff
				case "stores":
					all.down = [outcome.Sites]bool{!all.down[0], !all.down[0], !all.down[0]}
				case "hold up":
					all.holdUp(a, 30+random.IntN(200), 10)
				case "lose":
					a.loses, unsent[a.picture] = 1, true
				}
				play(5 + random.IntN(12*perSlot))
			}
			all.cutOff, all.down, isStarved = false, [outcome.Sites]bool{}, false
			sent := a.picture
			play(20 * perSlot)

			all.expectInStep()
			aired := all.picturesInCopies()
			for i, p := range all.at {
				filed := p.picturesInFiles()
				for picture := range sent {
					if !aired[picture] && !filed[picture] && !unsent[picture] {
						t.Fatalf("site %d has lost picture %d, after %s", i, picture, strings.Join(history, ", "))
					}
				}
				// A file is left only near a picture that no site has made.
				for picture := range filed {
					isNeeded := false
					for near := max(picture-4*perSlot, 0); near < picture+8*perSlot; near++ {
						isNeeded = isNeeded || !aired[near] || all.lacksSound(near/perSlot)
					}
					if !isNeeded {
						t.Fatalf("site %d keeps picture %d for nothing, after %s", i, picture, strings.Join(history, ", "))
					}
				}
				if state := p.tape.State(); len(p.disk) > 0 && (state.Channels[0].Files != len(p.disk) || p.disk[state.Channels[0].Oldest] == nil) {
					t.Errorf("site %d has %d files, and states %+v", i, len(p.disk), state)
				}
			}
		})
	}
}

func (all *sites) lacksSound(slot int) bool {
	return !slices.ContainsFunc(all.at[:], func(p *place) bool { return p.copies[1][first+int64(slot)] != nil })
}

// No anchor is ever decided for the time between the jumps, so that is left in files.
func TestTwoJumpsWhileTheVotersAreApartLoseNoPicture(t *testing.T) {
	t.Parallel()
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.decideByCopies()
	all.play(4*perSlot, a)
	all.cutOff = true
	for range 2 {
		a.jumpIn(0, time.Hour)
		all.play(12*perSlot, a)
	}
	all.cutOff = false
	all.play(9*perSlot, a)
	if whole := all.expectInStep(); slices.Min(whole[17:len(whole)-1]) != outcome.Sites {
		t.Errorf("so many sites made each slot: %v", whole)
	}
	filed := all.at[0].picturesInFiles()
	for picture := 4 * perSlot; picture < 16*perSlot; picture++ {
		if !filed[picture] {
			t.Fatalf("picture %d is in no file", picture)
		}
	}
}

func TestAJumpAndARestartWhileStoresAreDownLoseNoLaterSlot(t *testing.T) {
	t.Parallel()
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.play(4*perSlot, a)
	all.down = [outcome.Sites]bool{true, true, true}
	a.jumpIn(0, time.Hour)
	all.play(10*perSlot+25, a)
	for i := range all.at {
		all.stop(i)
	}
	all.play(10*perSlot, a)
	all.down = [outcome.Sites]bool{}
	all.play(8*perSlot, a)
	if whole := all.expectInStep(); slices.Min(slices.Concat(whole[5:14], whole[15:len(whole)-1])) != outcome.Sites {
		t.Errorf("so many sites made each slot: %v", whole)
	}
}

func TestACrashWhileFFmpegIsBehindLosesAtMostTwoSegments(t *testing.T) {
	t.Parallel()
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.decideByCopies()
	all.play(12*perSlot, a)
	for _, p := range all.at {
		for _, c := range p.ffmpegs {
			c.paused = true
		}
	}
	for range 14 {
		all.play(perSlot/2, a)
		aired, filed := all.picturesInCopies(), all.at[0].picturesInFiles()
		for picture := 12 * perSlot; picture < a.picture-2*perSlot-perSlot/5; picture++ {
			if !aired[picture] && !filed[picture] {
				t.Fatalf("picture %d is only in memory when %d comes", picture, a.picture)
			}
		}
	}
}

func TestAHealthyFeedWritesNoFile(t *testing.T) {
	t.Parallel()
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.decideByCopies()
	all.play(12*perSlot, a)
	before := len(all.at[0].disk) // the feed's first slot has no sound
	for range 8 * perSlot {
		if all.play(1, a); len(all.at[0].disk) != before {
			t.Fatalf("there are %d files, and were %d", len(all.at[0].disk), before)
		}
	}
}

func TestASiteThatMissesWhatOthersAirKeepsNoFile(t *testing.T) {
	t.Parallel()
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.decideByCopies()
	all.play(12*perSlot+7, a)
	before := len(all.at[0].disk) // the feed's first slot has no sound
	all.stop(0)
	if all.play(12*perSlot, a); len(all.at[0].disk) != before {
		t.Errorf("%d files are left, and were %d", len(all.at[0].disk), before)
	}
}
