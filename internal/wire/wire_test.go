package wire

import (
	"encoding/hex"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/outcome"
	"lockstep/internal/witness"
)

var (
	media  = outcome.Value{Digest: outcome.Digest{0xd0, 15: 0xdf}, Size: 300}
	ballot = agreement.NewBallot(3, 2)
	topic  = Topic{ID: 0x11, Fingerprint: 0x22}
	header = Header{
		Mine:    witness.Stamp{Incarnation: 1, Boot: 2, Position: 3},
		Yours:   witness.Stamp{Incarnation: 4, Boot: 5, Position: 6},
		Checked: witness.Stamp{Incarnation: 7, Boot: 8, Position: 9},
		Sent:    time.Second, Echo: time.Millisecond, Starting: true,
	}
	question = Question{Boot: 5, Asked: time.Second, Next: 7, Lease: true, For: "north"}
)

// The bytes of version 1. A build that changes them cannot talk to the one before it.
const goldenHeader = "0101020000000000000003040500000000000000060708000000000000000980a8d6b90780897a0100"

var golden = []struct {
	message Message
	bytes   string
}{
	{&Part{Track: 1, From: 7, To: 8, Record: agreement.Record{Offer: outcome.Decree{Value: media}, Stage: agreement.NoCopy, Promised: ballot, Voted: true, VotedIn: ballot, Vote: outcome.Decree{Value: media}}}, "0111000000000000002200000000000000010e01ac02d00000000000000000000000000000df010e010eac02d00000000000000000000000000000df"},
	{&Outcome{Track: 1, From: InitSlot, To: 0, Choice: outcome.Choice{Value: media, Holders: 5}}, "0211000000000000002200000000000000010101ac02d00000000000000000000000000000df05"},
	{&Init{Track: 2, Decided: true, Bytes: []byte("moov")}, "03110000000000000022000000000000000201046d6f6f76"},
	{&Floor{outcome.Mark{Below: 900, Run: 30}}, "0411000000000000002200000000000000880e3c"},
	{&Claim{From: math.MinInt64, To: math.MaxInt64}, "0511000000000000002200000000000000ffffffffffffffffff01ffffffffffffffffff010000000000000000"},
	{&Admit{Claim: Claim{From: 5, To: 9, Nonce: 2}, Clear: 7}, "06110000000000000022000000000000000a0402000000000000000e"},
	{&Unseated{Slot: 7}, "07110000000000000022000000000000000e"},
	{&Row{outcome.Row{From: 7, To: 8, Tracks: []outcome.Choice{{Value: media, Holders: 3}, {}}}}, "08110000000000000022000000000000000e0102ac02d00000000000000000000000000000df030000"},
	{&Want{From: 7, To: 70, Inits: true}, "0911000000000000002200000000000000000e3f01"},
	{&Archived{outcome.Mark{Below: 900, Run: 30}}, "0a11000000000000002200000000000000880e3c"},
	{&question, "0b11000000000000002200000000000000050000000000000080a8d6b9070e0100056e6f727468"},
	{&Answer{Question: question, Store: "ashford", Clear: []int64{7, 8}, Slot: 8, Leases: [2]time.Duration{1, 2}, Until: 99, Holes: 2, Unadmitted: true}, "0c11000000000000002200000000000000050000000000000080a8d6b9070e0100056e6f72746807617368666f7264020e10100204c6010201"},
}

func TestVersionOneKeepsItsBytes(t *testing.T) {
	if got := hex.EncodeToString(Seal(header, nil)); got != goldenHeader {
		t.Errorf("header is %s", got)
	}
	if len(golden) != len(blanks)-1 {
		t.Errorf("%d of %d kinds have golden bytes", len(golden), len(blanks)-1)
	}
	for _, g := range golden {
		body := Append(nil, topic, g.message)
		if got := hex.EncodeToString(body); got != g.bytes {
			t.Errorf("%T is %s", g.message, got)
		}
		h, items, err := Open(Seal(header, body))
		if want := []Item{{topic, g.message}}; err != nil || h != header || !reflect.DeepEqual(items, want) {
			t.Errorf("%T is read as %+v, %+v, %v", g.message, h, items, err)
		}
	}
}

func TestTheMarkOfAPauseIsTheBitAboveTheSize(t *testing.T) {
	m := &Outcome{Track: 1, From: 7, To: 8, Choice: outcome.Choice{Value: media, Paused: true, Holders: 5}}
	body := Append(nil, topic, m)
	if got := hex.EncodeToString(body); !strings.HasSuffix(got, "010e01ac82808010d00000000000000000000000000000df05") {
		t.Errorf("it is written as %s", got)
	}
	if _, items, err := Open(Seal(header, body)); err != nil || !reflect.DeepEqual(items, []Item{{topic, m}}) {
		t.Errorf("it is read as %+v, %v", items, err)
	}
}

func TestABadEnvelopeIsRefusedWhole(t *testing.T) {
	good := Append(nil, topic, &Unseated{Slot: 7})
	with := func(m Message) []byte { return Seal(header, Append(good, topic, m)) }
	for cause, envelope := range map[string][]byte{
		"version 2":      {2},
		"unknown kind":   append(Seal(header, good), 99),
		"ends inside":    append(Seal(header, good), 7, 0),
		"is empty":       with(&Claim{From: 7, To: 7}),
		"for many slots": with(&Outcome{From: 7, To: 9, Choice: outcome.Choice{Value: media}}),
		"a gap has the":  with(&Outcome{From: 7, To: 8, Choice: outcome.Choice{Paused: true}}),
		"unknown stage":  with(&Part{From: 7, To: 8, Record: agreement.Record{Promised: 7}}),
	} {
		if _, items, err := Open(envelope); err == nil || items != nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want an error with %q; got %v and %d messages", cause, err, len(items))
		}
	}
}

func FuzzOpen(f *testing.F) {
	for _, g := range golden {
		f.Add(Seal(header, Append(nil, topic, g.message)))
	}
	f.Fuzz(func(t *testing.T, envelope []byte) {
		h, items, err := Open(envelope)
		if err != nil {
			return
		}
		var body []byte
		for _, item := range items {
			body = Append(body, item.Topic, item.Message)
		}
		if again, same, err := Open(Seal(h, body)); err != nil || again != h || !reflect.DeepEqual(same, items) {
			t.Fatalf("%+v %+v was read back as %+v %+v, %v", h, items, again, same, err)
		}
	})
}
