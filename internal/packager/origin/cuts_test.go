package origin_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/test/openbug"
)

// splitAt gives the channel a long break from frame 20 of a slot, and an output that splits.
func (r *rig) splitAt(opens timeline.Slot) (splice int64) {
	r.openGate()
	g := &r.ch.Tracks[0].Grid
	start, record := g.FrameTime(g.FirstFrame(opens)+20), r.leadNames(0)
	r.bytesOf = func(track int, n timeline.Slot) []byte {
		return picture.NewCoder(r.ch, track, 0).WithKeyframes([]int{20}).AppendFrames(nil, n, 0, feed.SlotTokens(1, r.ch, track, n))
	}
	r.named = r.named.With(outcome.InitName{Digest: outcome.DigestOf(r.inits[0])}, r.inits[0]).With(outcome.InitName{Track: 1, Digest: outcome.DigestOf(r.inits[1])}, r.inits[1])
	r.tracksAt = func(n timeline.Slot) []outcome.Choice {
		row := []outcome.Choice{{Value: outcome.Of(r.bytesOf(0, n)), Names: record}, {Value: outcome.Of(r.bytesOf(1, n))}}
		row[0].Init, row[1].Init, row[0].Keyframes = outcome.DigestOf(r.inits[0]), outcome.DigestOf(r.inits[1]), outcome.KeyframesAt(20)
		if n >= opens {
			row[1].Cues = cue.Pack([]cue.Break{{Start: start, Opens: start}})
		}
		return row
	}
	r.addOutput(config.Output{Breaks: config.Breaks{Split: true}})
	return g.DecodeTime(g.FirstFrame(opens) + 20)
}

// The next slot may be a gap while a site is silent, and is then listed 3.4 segments after this one's end.
func TestASlotWithASpliceIsListedAtOnceAndItsTailSurvivesAGap(t *testing.T) {
	simulate(t, func(r *rig) {
		cut, g := r.edge+1, &r.ch.Tracks[0].Grid
		splice := r.splitAt(cut)
		r.changePictures(func(n timeline.Slot) bool { return n == cut+1 }, func(c *outcome.Choice) { c.Value = outcome.Value{} })
		reload := r.get(uk(fmt.Sprint(playlist, "?_HLS_msn=", cut))).held()
		r.publish(1, lease)
		r.pass(100 * time.Millisecond)
		reload.has(fmt.Sprint(g.Name(cut), "-", splice, ".m4s\n"))
		next := r.get(uk(fmt.Sprint(playlist, "?_HLS_msn=", cut+1)))
		r.pass(time.Second)
		next.held()
		r.publish(1, lease)
		r.pass(100 * time.Millisecond)
		tail := fmt.Sprint("cut/", splice, "-", g.Name(cut+2), ".m4s")
		next.has(tail, fmt.Sprint(`ID="slate-`, cut+1))
		got := r.samples(uk("/live/news/360p/" + tail))
		want := must(cmaf.Samples(r.bytesOf(0, cut), cmaf.Init{TrackID: 1}))[20:]
		if len(got) != len(want)+int(g.Frames(cut+1)) || !bytes.HasSuffix(got[0].Data, want[0].Data) {
			t.Errorf("the segment has %d pictures, and the tail %d", len(got), len(want))
		}
	})
}

func (r *rig) samples(path string) []cmaf.Sample {
	asked := r.get(path)
	r.pass(100 * time.Millisecond)
	return must(cmaf.Samples(asked.is(http.StatusOK).Body, cmaf.Init{TrackID: 1}))
}

// changePictures edits the first track's outcome in some slots.
func (r *rig) changePictures(in func(timeline.Slot) bool, edit func(*outcome.Choice)) {
	before := r.tracksAt
	r.tracksAt = func(n timeline.Slot) []outcome.Choice {
		row := before(n)
		if in(n) {
			edit(&row[0])
		}
		return row
	}
}

// inHDR gives some slots a format that cannot play under the others' map, and returns its name.
func (r *rig) inHDR(in func(timeline.Slot) bool) outcome.Digest {
	hdr := must(cmaf.Restated(r.inits[0], r.ch.Tracks[0].Grid.Timescale, 0, config.PQ.CodePoints()))
	r.named = r.named.With(outcome.InitName{Digest: outcome.DigestOf(hdr)}, hdr)
	r.changePictures(in, func(c *outcome.Choice) { c.Init = outcome.DigestOf(hdr) })
	return outcome.DigestOf(hdr)
}

func TestATailThatCannotJoinTheNextSlotIsASegmentByItself(t *testing.T) {
	simulate(t, func(r *rig) {
		cut, g := r.edge-3, &r.ch.Tracks[0].Grid
		splice := r.splitAt(cut)
		hdr := r.inHDR(func(n timeline.Slot) bool { return n > cut })
		r.publish(0, lease)
		rest := fmt.Sprint("cut/", g.Name(cut+1), "-", g.Name(cut+3), ".m4s")
		r.get(uk(playlist)).has(fmt.Sprint("cut/", splice, "-", g.Name(cut+1), ".m4s\n#EXT-X-MAP:URI=\"", outcome.InitFile(hdr)), rest)
		got, want := r.samples(uk("/live/news/360p/"+rest)), must(cmaf.Samples(r.bytesOf(0, cut+1), cmaf.Init{TrackID: 1}))
		if !bytes.Equal(got[1].Data, want[1].Data) {
			t.Error("the slot in the new format is not served")
		}
	})
}

// The slot after a splice has another format, and so shares a segment with the next, which is lost or has the first format again.
func TestASlateInTheSecondSlotAfterASpliceIsFlagged(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		simulate(t, func(r *rig) {
			cut, g := r.edge-4, &r.ch.Tracks[0].Grid
			r.splitAt(cut)
			r.inHDR(func(n timeline.Slot) bool { return n == cut+1 })
			r.changePictures(func(n timeline.Slot) bool { return isLost && n == cut+2 }, func(c *outcome.Choice) { c.Value = outcome.Value{} })
			r.publish(0, lease)
			joined := fmt.Sprint("cut/", g.Name(cut+1), "-", g.Name(cut+3), ".m4s")
			r.get(uk(playlist)).has(joined)
			for _, path := range []string{playlist, "/live/news/audio/media.m3u8", playlist + "?start=" + r.timeOf(cut-2) + "&end=" + r.timeOf(cut+4)} {
				r.get(uk(path)).has(fmt.Sprint(`ID="slate-`, cut+2), `X-TRACKS="360p"`)
			}
			if !isLost {
				lost := openbug.Expect(r.T, "splice-shares-a-segment", "the slate replaces")
				got, want := r.samples(uk("/live/news/360p/"+joined)), must(cmaf.Samples(r.bytesOf(0, cut+2), cmaf.Init{TrackID: 1}))
				if !bytes.Equal(got[len(got)-1].Data, want[len(want)-1].Data) {
					lost.Errorf("the slate replaces a slot that was delivered")
				}
			}
		})
	}
}

// The next slot may be a gap while a site is silent, and is then listed 3.4 segments after this one's end.
func TestThePicturesAfterASpliceAreListedWithinThreeSegments(t *testing.T) {
	simulate(t, func(r *rig) {
		late := openbug.Expect(r.T, "splice-shares-a-segment", "is not listed")
		cut := r.edge + 1
		splice := r.splitAt(cut)
		r.pass(time.Until(r.ch.Start(cut + 1 + 3)))
		r.publish(1, lease)
		r.get(playlist).endsAt(cut)
		if !bytes.Contains(r.get(uk(playlist)).is(http.StatusOK).Body, fmt.Append(nil, "cut/", splice, "-")) {
			late.Errorf("the tail is not listed three segments after its end")
		}
	})
}

func TestABreakKeepsItsPeriodLongAfterItsStartHasLeftTheWindow(t *testing.T) {
	simulate(t, func(r *rig) {
		opens := r.edge - 400
		r.splitAt(opens)
		r.get(uk(mpd)).has(fmt.Sprintf(`<Period id="%d-1"`, opens))
	})
}

func TestOnlyTheCutsThatAManifestCanListAreServed(t *testing.T) {
	simulate(t, func(r *rig) {
		opens, g := r.edge-3, &r.ch.Tracks[0].Grid
		splice := r.splitAt(opens)
		for name, status := range map[string]int{
			fmt.Sprint(g.Name(opens), "-", splice):   http.StatusOK,
			fmt.Sprint(splice, "-", g.Name(opens+2)): http.StatusOK,
			fmt.Sprint(opens, "/", splice):           http.StatusOK,
			fmt.Sprint(g.Name(opens - 1)):            http.StatusOK,
			fmt.Sprint(splice + 1001):                http.StatusNotFound,
			fmt.Sprint(splice, "-", g.Name(opens+3)): http.StatusNotFound,
			fmt.Sprint(opens, "/", g.Name(opens)):    http.StatusNotFound, // the programme, under the break's key
			fmt.Sprint(opens-1, "/", splice):         http.StatusNotFound, // the break, under an older one
			"0-4611686018427387903":                  http.StatusNotFound,
			"4611686018427387903":                    http.StatusNotFound,
		} {
			path := "/live/news/360p/cut/" + name + ".m4s"
			asked := r.get(uk(path))
			r.pass(100 * time.Millisecond)
			asked.is(status)
			r.get(path).is(http.StatusNotFound)
		}
	})
}

// A channel whose epoch is its start has a segment that is named 0.
func TestTheFirstSegmentAfterTheEpochIsServedOnASplitOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		ch.Epoch, ch.First = ch.Start(ch.First), 0
		r := newRig(t, ch)
		r.splitAt(r.edge)
		asked := r.get(uk("/live/news/360p/cut/0.m4s"))
		r.pass(100 * time.Millisecond)
		if got, want := asked.is(http.StatusOK).Body, r.bytesOf(0, 0); string(got) != string(want) {
			t.Errorf("it has %d bytes, and the slot has %d", len(got), len(want))
		}
	})
}

// After an outage of two sites, the slots before the live window are decided last. Its first Period starts with a paused slot.
func TestASplitOutputNeedsNoSlotBeforeTheLiveWindow(t *testing.T) {
	for name, opens := range map[string]timeline.Slot{"in the programme": 100, "in a break": -100} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.edge += window // past a multiple of five minutes
				resumes := r.edge
				r.elsewhere = r.ch.ShortWindowFrom(resumes)
				r.splitAt(resumes + opens)
				media := r.tracksAt
				r.tracksAt = func(n timeline.Slot) []outcome.Choice {
					row := media(n)
					row[1].Marks = outcome.Resumes.If(n == resumes) | outcome.Paused.If(n <= resumes)
					return row
				}
				for range 2 * window {
					view := r.view(lease)
					view.Rows = view.Rows[max(0, r.elsewhere-view.Rows[0].From):]
					view.PeriodStart = min(view.Rows[0].From, resumes)
					r.start() // a packager that has kept no rows
					r.addOutput(config.Output{Breaks: config.Breaks{Split: true}})
					r.origin.Publish(view)
					r.get(uk(playlist)).lists(max(r.elsewhere, r.edge+3-window), r.edge+1)
					start := resumes
					if opens < 0 {
						start = r.elsewhere
					}
					r.get(uk(mpd)).has(fmt.Sprintf(`<Period id="%d"`, start))
					r.edge++
				}
			})
		})
	}
}

// splitBeforeRotation is splitAt for a slot some way before the one that has new keys.
func (r *protectedRig) splitBeforeRotation(slots timeline.Slot) (splice int64) {
	records := r.leadNames
	splice = r.splitAt(r.rotation - slots)
	r.changePictures(func(n timeline.Slot) bool { return n < r.rotation }, func(c *outcome.Choice) { c.Names = records(r.rotation - 1) })
	r.changePictures(func(n timeline.Slot) bool { return n >= r.rotation }, func(c *outcome.Choice) { c.Names = records(r.rotation) })
	return splice
}

// hasUnder reports whether a name on the output that splits is served with the end of slot n, under the key of another slot.
func (r *protectedRig) hasUnder(name string, n, keyOf timeline.Slot) bool {
	asked := r.get(uk("/live/news/360p/cut/" + name + ".m4s"))
	r.pass(200 * time.Millisecond)
	samples := must(cmaf.Samples(r.encrypted(n, keyOf), cmaf.Init{TrackID: 1}))
	return bytes.Contains(asked.is(http.StatusOK).Body, slices.Concat(samples[len(samples)-2].Data, samples[len(samples)-1].Data))
}

func TestAKeyOpensNoSlotPastItsRotation(t *testing.T) {
	for _, spliceBefore := range []timeline.Slot{1, 2, 5} {
		simulateProtected(t, nil, func(r *protectedRig) {
			last, g := r.rotation-1, &r.ch.Tracks[0].Grid
			splice := r.splitBeforeRotation(spliceBefore)
			r.inHDR(func(n timeline.Slot) bool { return spliceBefore == 2 && n >= last }) // so that it must share a segment with the next
			r.publish(0, lease)
			names := []string{fmt.Sprint(g.Name(last), "-", g.Name(last+2)), fmt.Sprint(last, "/", g.Name(last+1), "-", g.Name(last+2))}
			switch spliceBefore {
			case 1:
				names = append(names, fmt.Sprint(splice, "-", g.Name(last+2)))
			case 2:
				r.get(uk(playlist)).has(names[0], fmt.Sprint(`ID="slate-`, r.rotation))
			}
			for _, name := range names {
				if r.hasUnder(name, r.rotation, last) {
					t.Errorf("%s has the next period's first slot under the earlier key", name)
				}
			}
		})
	}
}

func TestATailBeforeARotationIsASegmentByItself(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		n, g := r.rotation, &r.ch.Tracks[0].Grid
		tail, rest := fmt.Sprint(r.splitBeforeRotation(1), "-", g.Name(n)), fmt.Sprint(g.Name(n), "-", g.Name(n+2))
		r.publish(0, lease)
		listed := r.get(uk(playlist))
		listed.has(tail, rest)
		_, between, _ := strings.Cut(string(listed.is(http.StatusOK).Body), tail)
		if between, _, _ = strings.Cut(between, rest); !strings.Contains(between, fmt.Sprintf("%x.key", r.key(0, n).ID)) || strings.Contains(between, "slate") {
			t.Errorf("between the two is\n%s", between)
		}
		if !r.hasUnder(tail, n-1, n-1) || !r.hasUnder(rest, n, n) || !r.hasUnder(rest, n+1, n) {
			t.Error("some slot is not served under its own key")
		}
	})
}

// Whoever has only the first key must not be able to play on to the end of the break.
func TestABreaksPeriodEndsAtARotation(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		n, g := r.rotation, &r.ch.Tracks[0].Grid
		r.splitBeforeRotation(2)
		r.publish(0, lease)
		r.get(uk(mpd)).has(fmt.Sprintf(`<Period id="%d-1"`, n-2), fmt.Sprintf(`<Period id="%d"`, n), fmt.Sprint("cut/", n, "/$Time$"))
		if !r.hasUnder(fmt.Sprint(n, "/", g.Name(n+1)), n+1, n) {
			t.Error("the rest of the break is not served under its own key")
		}
		r.get(uk(fmt.Sprint("/live/news/360p/cut/", n-2, "/", g.Name(n), ".m4s"))).is(http.StatusNotFound)
	})
}

// That release went on with a key after a splice. What it listed must keep its bytes, and no other name may cross the rotation.
func TestARotationAfterASpliceStaysAsTheLastReleasePublishedIt(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		n, g := r.rotation, &r.ch.Tracks[0].Grid
		var names [2]outcome.Names
		for i, from := range []timeline.Slot{r.ch.First, n} {
			record := r.record(from)
			record.Version = outcome.Recorded
			names[i] = r.name(record)
		}
		r.leadNames = func(slot timeline.Slot) outcome.Names { return names[min(max(slot-n+1, 0), 1)] }
		splice := r.splitBeforeRotation(1)
		r.publish(0, lease)
		joined := fmt.Sprint(splice, "-", g.Name(n+1))
		r.get(uk(playlist)).has(joined)
		if !r.hasUnder(joined, n, n-1) || !r.hasUnder(fmt.Sprint(n-1, "/", g.Name(n+2)), n+2, n-1) {
			t.Error("a segment has other bytes than it was published with")
		}
		r.get(uk(fmt.Sprint("/live/news/360p/cut/", g.Name(n-1), "-", g.Name(n+1), ".m4s"))).is(http.StatusNotFound)
	})
}

// The segment after the splice is under the first encoder's map, and ends with other parameter sets. A decoder would keep those.
func TestTheFirstPlainSegmentAfterACutBringsItsParameterSets(t *testing.T) {
	for name, c := range map[string]struct {
		other, lost []timeline.Slot // counted from the splice's slot
		first       timeline.Slot
	}{
		"another encoder":            {other: []timeline.Slot{1}, first: 2},
		"the slate":                  {lost: []timeline.Slot{1}, first: 2},
		"another encoder, then gaps": {other: []timeline.Slot{1}, lost: []timeline.Slot{2, 3, 4}, first: 5},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				cut, g := r.edge-6, &r.ch.Tracks[0].Grid
				r.ch.External = true
				r.splitAt(cut)
				other := picture.NewCoder(r.ch, 0, 0).With(picture.Setup{Tuning: 1}).Init()
				r.named = r.named.With(outcome.InitName{Digest: outcome.DigestOf(other)}, other)
				r.changePictures(func(n timeline.Slot) bool { return slices.Contains(c.other, n-cut) }, func(c *outcome.Choice) { c.Init = outcome.DigestOf(other) })
				r.changePictures(func(n timeline.Slot) bool { return slices.Contains(c.lost, n-cut) }, func(c *outcome.Choice) { c.Value = outcome.Value{} })
				r.publish(0, lease)
				n := cut + c.first
				own := fmt.Sprint("cut/", g.Name(n), "-", g.Name(n+1), ".m4s")
				r.get(uk(playlist)).has(own, fmt.Sprint("\n", g.Name(n+1), ".m4s"))
				want := must(cmaf.SelfDescribing(r.bytesOf(0, n), must(cmaf.ParseInit(r.inits[0]))))
				if got := r.samples(uk("/live/news/360p/" + own)); !bytes.Equal(got[0].Data, must(cmaf.Samples(want, cmaf.Init{TrackID: 1}))[0].Data) {
					t.Error("its first picture lacks them")
				}
			})
		})
	}
}

// As after a lost return cue.
func TestABreakThatOutlastsTheRetentionKeepsItsPeriods(t *testing.T) {
	for name, output := range map[string]config.Output{"the cluster's window": {}, "its own": {Window: 5 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				const kept, lasts = 30, 30 - 6 - window
				opens := r.edge
				r.splitAt(opens)
				output.Split = true
				r.addOutputKeptFor(output, kept*2*time.Second)
				for range 2 * kept {
					r.expired = r.edge + 2 + 4 - kept
					r.publish(1, lease)
					for _, period := range wholePeriod.FindAllStringSubmatch(string(r.get(uk(mpd)).is(http.StatusOK).Body), -1) {
						if n := number(period[1]); n > opens && (n-opens)%lasts != 0 {
							t.Fatalf("a Period starts %d segments into the break", n-opens)
						}
					}
				}
			})
		})
	}
}
