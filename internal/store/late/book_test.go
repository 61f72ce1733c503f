package late

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/medialog"
)

var (
	slot    = Key{Channel: 1, Track: 2, Slot: 3}
	regions = []string{"north", "south", "east"}
)

func copyOf(content string) Copy {
	return Copy{outcome.Of([]byte(content)), medialog.Location{First: 9, File: 9}}
}

// reread returns the Book that some records make, once they have been on a disk.
func reread(t *testing.T, log []Record) *Book {
	book := new(Book)
	for _, r := range log {
		var writer codec.Coder
		r.Code(&writer)
		var read Record
		reader := codec.Reader(writer.Buf)
		if read.Code(reader); reader.Err() != nil {
			t.Fatal(reader.Err())
		}
		book.Replay(read)
	}
	return book
}

// Archives answer in any order and are wiped, and the store restarts.
func TestACopyIsFreedOnlyOnceTwoArchivesHaveItOrEveryRegionHasAnswered(t *testing.T) {
	for seed := range uint64(300) {
		dice, book := rand.New(rand.NewPCG(seed, 0)), new(Book)
		log := book.Take(slot, copyOf("late"), Origin{}, 0).Save
		ids, said := []uint64{1, 2, 3}, map[uint64]Answer{}
		for freed, step := false, uint64(0); !freed; step++ {
			i := dice.IntN(len(regions))
			switch dice.IntN(6) {
			case 0:
				book = reread(t, log)
			case 1:
				delete(said, ids[i])
				ids[i] = 10 + step
				book.ChannelsDueTo(Archive{regions[i], ids[i]})
			}
			a := Archive{regions[i], ids[i]}
			book.ChannelsDueTo(a)
			for _, c := range book.DueTo(a, slot.Channel, nil) {
				said[a.ID] = []Answer{Has, Unwanted}[seed>>i&1]
				do := book.Hear(slot.Channel, c, a, said[a.ID], regions, 0)
				log, freed = append(log, do.Save...), len(do.Free) > 0
			}
			holders := len(slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { answer, given := said[id]; return !given || answer != Has }))
			if freed && holders < 2 && len(said) < len(regions) || step > 1000 {
				t.Fatalf("seed %d: after %d steps, freed is %t, and the archives have said %v", seed, step, freed, said)
			}
		}
	}
}

func TestACopyIsUnfetchedUntilOneArchiveHasIt(t *testing.T) {
	book := new(Book)
	book.Name(slot.Channel, "final")
	book.Take(slot, copyOf("late"), Origin{}, time.Second)
	for i, said := range []Answer{Unwanted, Has} {
		if waited := book.Unfetched(time.Minute); waited["final"] != 59*time.Second {
			t.Errorf("after %d answers, it has waited %v", i, waited)
		}
		a := Archive{regions[i], uint64(i + 1)}
		book.ChannelsDueTo(a)
		book.Hear(slot.Channel, book.DueTo(a, slot.Channel, nil)[0], a, said, regions, time.Minute)
	}
	if waited := book.Unfetched(time.Minute); len(waited) > 0 || book.Unarchived()["final"] != 1 {
		t.Errorf("with one archive, it has waited %v, and %v are unarchived", waited, book.Unarchived())
	}
}

func TestABetterCopyTakesThePlaceOfOneThatIsHeldOrArchived(t *testing.T) {
	book := new(Book)
	for i, origin := range []Origin{{Verdict: SlowClock}, {Verdict: Doubted}, {Flawed: true}, {}} {
		c := copyOf(string(rune('a' + i)))
		if do := book.Take(slot, c, origin, 0); len(do.Retain) != 1 || len(do.Free) != min(i, 1) {
			t.Errorf("for %+v, it does %+v", origin, do)
		}
		if do := book.Take(slot, copyOf("no better"), origin, 0); len(do.Retain)+len(do.Free) > 0 {
			t.Errorf("for a second of %+v, it does %+v", origin, do)
		}
	}
}

func TestTheCopyThatAnEarlierReleaseHeldIsOfferedWhateverItsVotes(t *testing.T) {
	held, yes, no := copyOf("late"), true, false
	for _, chosen := range []outcome.Value{{}, held.Value} {
		var c codec.Coder
		kind, maker := known, outcome.SiteSet(4)
		codec.Uint(&c, &kind)
		codec.Fixed(&c, &slot.Channel)
		codec.Uint(&c, &slot.Track)
		codec.Int(&c, &slot.Slot)
		fields.Record(&c, &paxos.Record{Promised: 4})
		fields.Value(&c, &chosen)
		codec.Bool(&c, &no) // done
		codec.Bool(&c, &yes)
		fields.Value(&c, &held.Value)
		codec.Uint(&c, &maker)
		codec.Bool(&c, &no) // flawed
		held.At.Code(&c)
		codec.Bool(&c, &yes) // chosen with no vote

		var r Record
		r.Code(codec.Reader(c.Buf))
		book := new(Book)
		book.Replay(r)
		due := book.DueTo(Archive{"north", 1}, slot.Channel, nil)
		if got, _ := book.Held(slot); got != held || len(due) != 1 || due[0].Value != held.Value || due[0].Maker != maker || due[0].Doubted {
			t.Errorf("it holds %+v, and offers %+v", got, due)
		}
	}
}

func TestABookIsBounded(t *testing.T) {
	book := new(Book)
	for n := range int64(MaxSlots) {
		book.Take(Key{Slot: n}, copyOf("late"), Origin{}, 0)
	}
	if book.HasRoom(slot) || !book.HasRoom(Key{}) {
		t.Error("it should have room only for the slots that it knows")
	}
	book.Discard(Key{}, 0)
	if key, due := book.NextDue(time.Minute); due {
		book.Visit(key, Scene{Now: time.Minute})
	}
	if !book.HasRoom(slot) {
		t.Error("a slot that is done makes no room")
	}
}

func TestACopyThatWasOnlyInMemoryIsCountedOnceIfARestartLosesIt(t *testing.T) {
	for isSentAgain, want := range map[bool]int64{false: 1, true: 0} {
		log := new(Book).Lend(slot, copyOf("late").Value, Origin{}, 0).Save
		var lost int64
		for range 2 {
			book := reread(t, log)
			if isSentAgain {
				log = append(log, book.Take(slot, copyOf("late"), Origin{}, 0).Save...)
			}
			for now := time.Duration(0); now < time.Minute; now += time.Second {
				if key, due := book.NextDue(now); due {
					log = append(log, book.Visit(key, Scene{Now: now, Patience: 20 * time.Second}).Save...)
				}
			}
			lost += book.Counts(0).GivenUp
		}
		if lost != want {
			t.Errorf("sent again: %t; %d are counted as lost", isSentAgain, lost)
		}
	}
}

func FuzzRecord(f *testing.F) {
	for _, r := range []Record{{kind: known, Key: slot, state: state{held: true, copy: copyOf("late")}}, {kind: named, name: "news"}} {
		var seed codec.Coder
		r.Code(&seed)
		f.Add(seed.Buf)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var r, again Record
		reader := codec.Reader(b)
		r.Code(reader)
		if reader.Err() != nil {
			return
		}
		var book Book
		book.Replay(r)
		var writer codec.Coder
		r.Code(&writer)
		again.Code(codec.Reader(writer.Buf))
		if again != r {
			t.Errorf("%+v is read back as %+v", r, again)
		}
	})
}
