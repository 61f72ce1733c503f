package transcoder_test

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// missing counts the pictures of [from, to) that are in none of the sets.
func missing(from, to int, sets ...map[int]bool) (count int) {
	for picture := from; picture < to; picture++ {
		found := false
		for _, set := range sets {
			found = found || set[picture]
		}
		if !found {
			count++
		}
	}
	return count
}

func TestInputBetweenTwoJumpsIsEncodedOnceTheVotersMeet(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "kept-input-reaches-no-recording", "between the jumps")
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.decideByCopies()
	all.play(4*perSlot, a)
	all.cutOff = true
	for range 2 {
		a.jumpIn(0, time.Hour)
		all.play(6*perSlot, a)
	}
	all.cutOff = false
	all.play(12*perSlot, a)
	made := all.picturesInCopies()
	if lost := missing(12*perSlot, 20*perSlot, made); lost > 0 {
		t.Fatalf("%d pictures from after the second jump are in no segment", lost)
	}
	if lost := missing(6*perSlot, 9*perSlot, made); lost > 0 {
		marked.Errorf("%d pictures from between the jumps are in no segment", lost)
	}
}

func TestACrashOfEveryEncoderLosesNoInputThatIsASegmentOld(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "crash-loses-unwritten-input", "only in memory")
	all, a := newSites(t, asItIs), newPlayout(anchor.Primary)
	all.decideByCopies()
	all.play(12*perSlot, a)
	for _, p := range all.at {
		for _, c := range p.ffmpegs {
			c.paused = true
		}
	}
	for range 8 {
		all.play(perSlot/2, a)
		if lost := missing(10*perSlot, a.picture-perSlot, all.picturesInCopies(), all.at[0].picturesInFiles()); lost > 0 {
			marked.Fatalf("%d pictures that came over a segment ago are only in memory", lost)
		}
	}
}

func TestACopiedSenderThatIsAlwaysBackAtOnceLosesNoPicture(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "copied-reconnects-add-up", "are not aired")
	r := newReconnects(t, true)
	r.send(4 * perSlot)
	for range 24 {
		r.send(2*perSlot + 5)
		r.leave(5, true)
	}
	r.send(30 * perSlot)
	if lacked := r.lacked(0); len(lacked) > 0 {
		marked.Errorf("%d of %d pictures are not aired", len(lacked), len(r.sent))
	}
}

func TestACommentaryThatStartsJustBeforeTheMainSoundEndsDoesNotReplaceIt(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "same-label-is-taken-for-a-move", "carries the commentary")
	main, commentary := spoken{pid: 257, language: "eng"}, spoken{pid: 258, language: "eng"}
	h := newHeadEnd(t)
	h.withSounds(main)
	h.send(2*perSlot+10, nil)
	h.withSounds(main, commentary)
	h.send(6*perSlot+10, nil)
	h.withSounds(commentary)
	h.send(11*perSlot+10, nil)
	if h.pidsIn(9)[0] == commentary.pid {
		marked.Error("the main track carries the commentary")
	}
}

func TestBesideATiebreakerAFeedWithOtherTimestampsTakesOverWithNoGap(t *testing.T) {
	t.Parallel()
	marked := openbug.Expect(t, "unrelated-feeds-air-from-one-site", "made by no site")
	here, there := headEnds()
	here.stopped, there.stopped, there.address = [outcome.Sites]bool{false, true, true}, [outcome.Sites]bool{true, false, true}, primary
	all := newSites(t, asItIs, here, there)
	all.hasTiebreaker = true
	all.run(10, 0)
	if all.at[0].copies[0][first+8] == nil {
		t.Fatalf("the first site is not on air\n%s", &all.at[0].log)
	}
	here.stop(true)
	all.down[0] = true
	all.run(14, 0)
	inTime := all.at[1].copies[0][first+10] != nil
	all.run(20, 0)
	if all.at[1].copies[0][first+18] == nil {
		t.Fatalf("the second site never takes over\n%s", &all.at[1].log)
	}
	if !inTime {
		marked.Error("three segments after its end, the slot after the loss is made by no site")
	}
}
