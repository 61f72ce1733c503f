package store

import (
	"bytes"
	"encoding/hex"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/policy"
)

// The file has a line of hex for a ledger, one for a snapshot and one for the writes after it.
const goldenPath = "testdata/records-v1.hex"

// busyTrio leaves store a with a record of every kind: a segment of its own in a ledger, then a
// fetched one, a gap, and an offer that no peer has answered.
func busyTrio(tb testing.TB) (*trio, *host) {
	r := newTrio(tb)
	a := r.hosts[0]
	r.deliver(100, "x", "x", "x")
	r.run(10 * TickEvery)
	a.mustOpen()
	r.run(policy.MaxLease)
	r.deliver(101, "", "y", "")
	r.deliver(102, "", "", "")
	r.run(policy.Deadline(r.ch.Duration()) + 10*TickEvery)
	r.deliver(103, "z")
	a.Flush(r.now)
	return r, a
}

func goldenDisk(tb testing.TB) (lines [][]byte) {
	text, err := os.ReadFile(goldenPath)
	if err != nil {
		tb.Fatal(err)
	}
	for line := range strings.FieldsSeq(string(text)) {
		records, err := hex.DecodeString(line)
		if err != nil {
			tb.Fatal(err)
		}
		lines = append(lines, records)
	}
	return lines
}

func diskOf(ledger, snapshot, writes []byte) Saved {
	return Saved{Ledgers: []Ledger{{Number: 2, Records: ledger}}, Batches: [][]byte{snapshot, writes}}
}

func TestADiskOfVersionOneIsRead(t *testing.T) {
	r, a := busyTrio(t)
	golden := goldenDisk(t)
	for name, saved := range map[string]Saved{"version 1": diskOf(golden[0], golden[1], golden[2]), "this build": a.saved} {
		value := func(text string) outcome.Value {
			if name == "version 1" {
				return outcome.VersionOne(outcome.ChecksumOf([]byte(text)), 1)
			}
			return valueOf(text)
		}
		x, y, z := value("x"), value("y"), value("z")
		a.saved = saved
		a.mustOpen()
		var got []string
		for _, slot := range a.Slots(r.ch, 100, 104) {
			got = append(got, slot.Tracks[0].Own+" "+slot.Tracks[0].State)
		}
		if want := []string{"complete media", "short media", "short gap", "complete open"}; !slices.Equal(got, want) {
			t.Errorf("%s: slots are %q, want %q", name, got, want)
		}
		for n, want := range map[int64]Copy{100: {Value: x, At: Location{First: 1, File: 2, Offset: 100}}, 101: {Value: y, At: Location{First: 3, File: 3, Offset: 101}}, 103: {Value: z, At: Location{First: 1, File: 2, Offset: 103}}} {
			if got, _ := a.Lookup(Ref{Channel: r.ch, Track: 0, Slot: n}, outcome.Digest{}); got != want {
				t.Errorf("%s: the copy of slot %d is %+v, want %+v", name, n, got, want)
			}
		}
		ch := a.channels[r.ch.ID()]
		if ch.tracks[0].Open().At(103).Val.Mine().Offer.Value != z || !bytes.Equal(a.Init(r.ch, 0, z.Init), initSegment) || !ch.MembershipAt(100).Member || a.peers.Named("b").Stamp.Position == 0 {
			t.Errorf("%s: the offer, the init segment, the seat or a peer's stamp is lost", name)
		}
	}
}

func TestRecordsOfALaterReleaseAreSkipped(t *testing.T) {
	r, a := busyTrio(t)
	want := a.Slots(r.ch, 100, 104)
	unknown := commit.Append(nil, 63, func(c *codec.Coder) { codec.Fixed(c, new(uint64)) })
	for i, batch := range a.saved.Batches {
		a.saved.Batches[i] = slices.Concat(unknown, batch, unknown)
	}
	if a.mustOpen(); !reflect.DeepEqual(a.Slots(r.ch, 100, 104), want) {
		t.Errorf("slots are %+v, want %+v", a.Slots(r.ch, 100, 104), want)
	}
}

func TestADiskThatIsNotThisStoresIsRefused(t *testing.T) {
	r, a := busyTrio(t)
	for cause, saved := range map[string]Saved{
		"store b's":       r.hosts[1].saved,
		"version 7":       {Batches: [][]byte{{commit.Framed + selfRecord, 1, 7}}},
		"kind is unknown": {Batches: [][]byte{Format().Records, {commit.Framed - 1}}},
	} {
		a.saved = saved
		if err := a.open(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want an error with %q, got %v", cause, err)
		}
	}
}

// FuzzOpen demands that whatever a store accepts from its disk, it can run on and write back.
func FuzzOpen(f *testing.F) {
	golden := goldenDisk(f)
	f.Add(golden[0], golden[1], golden[2])
	f.Fuzz(func(t *testing.T, ledger, snapshot, writes []byte) {
		r := newTrio(t)
		a := r.hosts[0]
		if a.saved = diskOf(ledger, snapshot, writes); a.open() != nil {
			return
		}
		r.hosts = r.hosts[:1]
		r.run(200 * time.Millisecond)
		states := func() (all []string) {
			for _, slot := range a.Slots(r.ch, 100, 104) {
				all = append(all, slot.Tracks[0].State+slot.Tracks[0].Digest.String())
			}
			return all
		}
		before := states()
		if a.mustOpen(); !reflect.DeepEqual(states(), before) {
			t.Fatalf("slots were %q, and are %q after a restart", before, states())
		}
	})
}

// FuzzReceive sends a running store any messages under a header that it believes. It may halt the
// channel, but must not crash, hang, or write what it cannot read.
func FuzzReceive(f *testing.F) {
	r, _ := busyTrio(f)
	for _, envelope := range r.sent {
		if header, items, _ := wire.Open(envelope); len(items) > 0 {
			f.Add(envelope[len(wire.Seal(header, nil)):], false)
		}
	}
	topic := wire.Topic{ID: r.ch.ID(), Fingerprint: r.ch.Fingerprint()}
	mark := outcome.Bookmark{Below: 101, PeriodStart: 100}
	for _, m := range []wire.Message{&wire.Question{Lease: true, Relay: 7}, &wire.Want{From: 1, To: 200}, &wire.Archived{Bookmark: mark}, &wire.LowWatermark{Bookmark: mark}, &wire.Join{Token: 7}, &wire.Proposal{Record: voterset.Record{Promised: 4, Seal: 104, Clear: 104}}} {
		f.Add(wire.Append(nil, topic, m), true)
		f.Add(wire.Append(nil, topic, m), false)
	}
	f.Fuzz(func(t *testing.T, body []byte, fromPackager bool) {
		r, a := busyTrio(t)
		header, _, _ := wire.Open(r.sent[len(r.sent)-1])
		_ = a.Receive(map[bool]string{true: "p", false: "b"}[fromPackager], wire.Seal(header, body), r.now)
		r.run(500 * time.Millisecond)
		a.mustOpen()
	})
}
