package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/witness"
)

var (
	media  = outcome.Value{Digest: outcome.Digest{2, 20: 0xdf}, Checksum: outcome.Checksum{0xc5}, Size: 300, Init: outcome.Digest{2, 0x11}}
	ballot = paxos.NewBallot(3, 2)
	topic  = Topic{ID: 0x11, Fingerprint: 0x22}
	header = Header{
		Mine:    witness.Stamp{Incarnation: 1, Boot: 2, Position: 3},
		Yours:   witness.Stamp{Incarnation: 4, Boot: 5, Position: 6},
		Checked: witness.Stamp{Incarnation: 7, Boot: 8, Position: 9},
		Sent:    time.Second, Echo: time.Millisecond, Starting: true, Versions: Versions{Reads: outcome.OldestPeer, Writes: outcome.OldestPeer},
	}
	question = Question{Boot: 5, Asked: time.Second, Next: 7, Lease: true, For: "north"}
)

// goldenPath has an envelope for each of samples, in hex. A release may add fields after those, but
// one that changes them cannot talk to the release before it.
const goldenPath = "testdata/v4.hex"

var update = flag.Bool("update", false, "write this build's messages to testdata")

var samples = []Message{
	&Part{Track: 1, From: 7, To: 8, Record: paxos.Record{Offer: outcome.Decree{Value: media}, Stage: paxos.NoCopy, Promised: ballot, Voted: true, VotedIn: ballot, Vote: outcome.Decree{Value: media}}},
	&Outcome{Track: 1, From: 0, To: 1, Choice: outcome.Choice{Value: media, Holders: 5}},
	&Init{Track: 2, Digest: media.Init, Bytes: []byte("moov")},
	&LowWatermark{outcome.Bookmark{Below: 900, PeriodStart: 30}, []int64{30, 60}},
	&Lack{Site: 2, Track: 1, From: 7, To: 9, Disowned: true},
	&Join{VoterSet: 2, Token: math.MaxUint64},
	&Proposal{VoterSet: 2, Record: voterset.Record{Promised: 7, Seal: 5, Clear: 6, VotedIn: 4, Vote: voterset.Set{Number: 3, From: 6}}, Wish: voterset.Wish{End: 9}},
	&VoterSets{Chain: voterset.Chain{{From: -1, Members: [outcome.Sites]voterset.Member{{Store: 1}, {Store: 2, Token: 8}, {Store: 3}}}}},
	&Row{outcome.Row{From: 7, To: 8, Tracks: []outcome.Choice{{Value: media, Holders: 3}, {}}}},
	&Want{From: 7, To: 70},
	&Archived{outcome.Bookmark{Below: 900, PeriodStart: 30}, 77, time.Hour, 5, []int64{870, 900, 950, 990}, Terms{
		Mark: 9, Serial: 2, Duties: []Duty{{Region: "north", Keeps: time.Hour, Wanted: []int64{30, math.MaxInt64}, Widened: 1}},
	}},
	&Claimed{Archive: 77},
	&OldGaps{Track: 2, Slots: []int64{30, 60}},
	&Leaving{Track: 1, Slot: 7, Nonce: 9, Take: true},
	&Staying{Leaving: Leaving{Track: 1, Slot: 7, Nonce: 9}, Keeps: true},
	&question,
	&WantInit{Track: 2, Digest: media.Init},
	&Answer{Question: question, Store: "ashford", Clear: []int64{7, 8}, Slot: 8, Leases: [2]time.Duration{1, 2}, Until: 99, Holes: 2, VoterSet: 2, From: 5, End: 98},
	&End{Slot: 98, Stage: EndDecided},
	&Subscribe{},
	&Status{
		Serial: 9, Encoder: EncoderOnTime, HasInput: true, Shift: time.Hour, Tracks: []TrackStatus{{}, {Steady: true, Last: 7}},
		Incomplete: []Incomplete{{Track: 2, Slot: 7}}, Hints: Hints{Ejects: 5, Differ: 6, Slow: SlowRoutes{Version: 3, Routes: Routes{4, 4, 3}, From: 9}, Delays: Delays{Write: 7, RoundTrips: [3]time.Duration{0, 8, 9}}, KeepsUp: true},
	},
	&StatusHeard{Serial: 9},
	&Flawed{Track: 1, Slot: 7, Flaws: outcome.MissingStyp},
	&Evidence{Track: 1, Slot: 7, Sites: [outcome.Sites]outcome.Evidence{
		{Measured: true, Fingerprint: 1 << 63, Size: 2, Black: 3, Frozen: 4, Silent: 5, Samples: [8]byte{3}, Luma: [8]byte{6}, Outline: outcome.Outline{Layout: outcome.Pattern{1}, Change: outcome.Pattern{2}}, Input: 1, Losses: 7, OtherStream: true, OtherProgramme: true, Anchor: outcome.AnchorID{Series: 8, From: 9, Offset: 10}},
		{Scored: true, Score: 87},
	}},
	&Vouch{Boot: 3, Asked: 4, Edge: 7, End: 98, Lease: 5},
	&Part{From: 7, To: 8, Lent: media, LendsOwn: true, Distrusts: true, Plan: Plan{Edition: 3, Marks: outcome.SlateTurned}},
	&Signals{All: []cue.Signal{{Section: "\xfc", At: 9, Sent: 5, Lasts: 6}}},
	&Outcome{From: 7, To: 9, Choice: outcome.Choice{Marks: outcome.SlateTurned, Cues: outcome.CuesOf("breaks")}},
	&Waypoint{outcome.Bookmark{Below: 900, PeriodStart: 30}},
	&Anchors{
		Version: anchor.Version{VoterSet: 1, Number: 2, Digest: 3}, VoterSet: 1, Clock: anchor.Clock{Host: 4, Channel: 5, Basis: anchor.ByFeed},
		Decision: &anchor.Decision{Number: 2, Anchors: [anchor.Inputs][]anchor.Anchor{{{From: 7, Until: 9, Offset: 1<<33 - 1, Series: 6}}}, Lead: -8},
		Record:   paxos.Record{Promised: ballot, Voted: true, VotedIn: ballot, Vote: outcome.Decree{Value: media}},
		Vote:     anchor.Decision{Number: 3, Switches: anchor.Switches{{From: 8, Input: anchor.Backup}}},
		Inputs: [anchor.Inputs]anchor.Sighting{{
			Standing: anchor.Stray, Reached: 1, Delay: 2, Steady: 3, Fit: 4, First: 5, Shown: 6,
			Selection: anchor.Selection{Program: 5, PIDs: []uint16{256}, Listed: []anchor.Stream{{PID: 257, Label: "en"}}},
		}},
	},
	&Delay{Track: 1, Ticks: 2002},
	&Outcome{From: 7, To: 9, Choice: outcome.Choice{Marks: outcome.Unfed, Names: outcome.NamesOf(media.Init, media.Digest)}},
	&Part{From: 7, To: 9, Record: paxos.Record{Stage: paxos.NoCopy}, Presentation: media.Digest},
	&Keys{WrappingID: 9, Wants: []int64{30, 60}, WantsAll: true, Set: []byte("record"), Published: true},
	&someBlackouts,
	&Part{From: 7, To: 8, BlackoutEdition: 5},
	&Proposal{VoterSet: 2, Blackouts: someBlackouts},
	&VoterSets{Chain: voterset.Chain{{From: -1}}, Blackouts: someBlackouts},
	&Outcome{From: 7, To: 8, Choice: outcome.Choice{Value: outcome.Value{Size: 9, Keyframes: outcome.KeyframesAt(7, 300)}}},
	&Outcome{From: 7, To: 8, Choice: outcome.Choice{Value: outcome.Value{Provenance: outcome.Provenance{0x82, 1, 2, 3, 4}}}},
	&Recalled{Signals{All: []cue.Signal{{Section: "\xfc", At: 9, Sent: 5}}}},
	&LateOffer{LateCopy: LateCopy{Track: 1, Slot: 7, Value: media, Maker: 2, Flawed: true}, Unjudged: true, Channel: "news", Init: []byte{1}},
	&LateOffer{LateCopy: LateCopy{Slot: 7, Value: media}, Init: []byte{}, Lost: true, Upload: LateUpload{Behind: 9, Segment: 2, Parts: 1}},
	&OldGaps{Track: 2, Slots: []int64{30, 60}, UnknownBelow: 25},
}

var someBlackouts = Blackouts{Edition: 5, All: []config.Blackout{{From: 7, To: 9, Outputs: []string{"abroad"}}}}

func TestMessagesKeepTheirBytes(t *testing.T) {
	for k, blank := range blanks {
		if blank != nil && !slices.ContainsFunc(samples, func(m Message) bool { return m.kind() == kind(k) }) {
			t.Errorf("kind %d has no sample", k)
		}
	}
	var text []byte
	for _, m := range samples {
		envelope := Seal(header, Append(nil, topic, m))
		text = append(hex.AppendEncode(text, envelope), '\n')
		h, items, err := Open(envelope)
		if want := []Item{{topic, m}}; err != nil || h != header || !reflect.DeepEqual(items, want) {
			t.Errorf("%T is read as %+v, %+v, %v", m, h, items, err)
		}
	}
	if *update {
		if err := os.WriteFile(goldenPath, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile(goldenPath); err != nil || !bytes.Equal(text, want) {
		t.Errorf("messages are written as\n%s(%v)", text, err)
	}
}

func TestALateOfferOfVersion5IsStillRead(t *testing.T) {
	envelope, _ := hex.DecodeString("043a01020000000000000003040500000000000000060708000000000000000980a8d6b90780897a0100000000000000000000000000000000000404525b11000000000000002200000000000000010eac02c50000000000000000000000000000000200000000000000000000000000000000000000df021100000000000000000000000000000000000000020100000100046e6577730101")
	want := &LateOffer{LateCopy: LateCopy{Track: 1, Slot: 7, Value: media, Maker: 2, Flawed: true}, Unjudged: true, Channel: "news", Init: []byte{1}}
	if _, items, err := Open(envelope); err != nil || !reflect.DeepEqual(items, []Item{{topic, want}}) {
		t.Errorf("it is read as %+v, %v", items, err)
	}
}

func TestOldGapsOfVersion5AreStillRead(t *testing.T) {
	envelope, _ := hex.DecodeString("043a01020000000000000003040500000000000000060708000000000000000980a8d6b90780897a010000000000000000000000000000000000040451141100000000000000220000000000000002023c78")
	want := &OldGaps{Track: 2, Slots: []int64{30, 60}}
	if _, items, err := Open(envelope); err != nil || !reflect.DeepEqual(items, []Item{{topic, want}}) {
		t.Errorf("it is read as %+v, %v", items, err)
	}
}

func TestARetiredKindIsSkipped(t *testing.T) {
	founders, _ := hex.DecodeString("103111000000000000002200000000000000010000000000000000000000000000000300000000000000010200000000000000")
	_, items, err := Open(Seal(header, Append(founders, topic, &Subscribe{})))
	if err != nil || len(items) != 1 {
		t.Errorf("it and the next are read as %+v, %v", items, err)
	}
}

func TestAHeaderCarriesFullnessWithOrWithoutTheFieldsBeforeIt(t *testing.T) {
	for _, givenUp := range []uint64{0, 7} {
		want := header
		want.GivenUp, want.Fullness = givenUp, FetchesOnly
		if got, _, err := Open(Seal(want, nil)); err != nil || got != want {
			t.Errorf("%+v is read as %+v, %v", want, got, err)
		}
	}
}

func TestAnEnvelopeOfAReleaseBeforeTheOldestPeerIsRefused(t *testing.T) {
	for reads, want := range map[outcome.Version]error{outcome.OldestPeer - 1: outcome.ErrOlderPeer, outcome.OldestPeer: nil} {
		envelope := Seal(Header{Versions: Versions{Reads: reads}}, nil)
		envelope[0] = 2 // as from any earlier release's packager
		if _, _, err := Open(envelope); !errors.Is(err, want) {
			t.Errorf("from a node that reads version %d: %v", reads, err)
		}
	}
}

// later is a message as a later release might write it: of any kind, and with one more field.
type later struct {
	Message
	as kind
}

func (m later) kind() kind { return m.as }
func (m later) code(c *codec.Coder) {
	m.Message.code(c)
	extra := strings.Repeat("x", 300)
	codec.Bytes(c, &extra)
}

func TestKindsAndFieldsOfALaterReleaseAreSkipped(t *testing.T) {
	var body []byte
	var want []Item
	for _, m := range samples {
		body = Append(Append(body, topic, later{m, 99}), topic, later{m, m.kind()})
		want = append(want, Item{topic, m})
	}
	if _, items, err := Open(Seal(header, body)); err != nil || !reflect.DeepEqual(items, want) {
		t.Errorf("read %+v, %v", items, err)
	}
}

func TestABadEnvelopeIsRefusedWhole(t *testing.T) {
	good := Append(nil, topic, &Join{Token: 7})
	with := func(m Message) []byte { return Seal(header, Append(good, topic, m)) }
	for cause, envelope := range map[string][]byte{
		"version 99":     {99},
		"ends inside":    append(Seal(header, good), 7, 9),
		"is empty":       with(&Outcome{From: 7, To: 7}),
		"for many slots": with(&Outcome{From: 7, To: 9, Choice: outcome.Choice{Value: media}}),
		"a gap has the":  with(&Outcome{From: 7, To: 8, Choice: outcome.Choice{Marks: outcome.Paused}}),
		"unknown stage":  with(&Part{From: 7, To: 8, Record: paxos.Record{Promised: 7}}),
	} {
		if _, items, err := Open(envelope); err == nil || items != nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want an error with %q; got %v and %d messages", cause, err, len(items))
		}
	}
}

func FuzzOpen(f *testing.F) {
	for _, m := range samples {
		f.Add(Seal(header, Append(nil, topic, m)))
	}
	var recent RecentRows
	f.Fuzz(func(t *testing.T, envelope []byte) {
		h, items, err := Open(envelope)
		for range 2 {
			if _, same, refusal := recent.Open(envelope); (refusal == nil) != (err == nil) || !reflect.DeepEqual(same, items) {
				t.Fatalf("%+v, %v was read with recent rows as %+v, %v", items, err, same, refusal)
			}
		}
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

func TestAHeaderSaysHowFarItsSenderIsBehind(t *testing.T) {
	behind, aside := header, header
	behind.Behind, aside.Aside = time.Second, Aside{From: 5, Until: 9}
	for _, sent := range []Header{behind, aside} {
		if got, _, err := Open(Seal(sent, nil)); got != sent || err != nil {
			t.Errorf("got %+v, %v; want %+v", got, err, sent)
		}
	}
}
