package storenode

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/store"
)

func TestAnEventTrackIsKnownByItsName(t *testing.T) {
	ch := &config.Channel{Name: "one", Tracks: []config.Track{{Name: "video"}, {Name: "2"}}}
	l := &lineup{channels: map[string]channel{"one": {Channel: ch}}}
	for rest, want := range map[string]bool{
		"one/Streams(scte.cmfm)": true, "one/SCTE35/12.m4s": true, "one/events/2.cmfm": true, "one/scte35": true,
		"one/video/scte.m4s": false, "one/other.m4s": false, "two/scte35": false,
	} {
		if to, _ := l.addressOf(ingestPrefix + rest); to.isEventTrack() != want {
			t.Errorf("%s is an event track: %t", rest, !want)
		}
	}
}

func emsgOf(at time.Duration, section []byte) *bytes.Reader {
	be := binary.BigEndian
	body := be.AppendUint64(be.AppendUint32([]byte("emsg\x01\x00\x00\x00"), 1000), uint64(at.Milliseconds()))
	body = slices.Concat(be.AppendUint64(body, 0), []byte("urn:scte:scte35:2013:bin\x00\x00"), section)
	return bytes.NewReader(append(be.AppendUint32(nil, uint32(4+len(body))), body...))
}

func TestACueSentToOneStoreIsDecidedAtAll(t *testing.T) {
	c := startCluster(t)
	s, path, section := c.sites[2], "/ingest/ch001/scte35", scte35.Insert(scte35.Action{Event: 7}, 0)
	at := c.ch.Segment.Times(c.next) + 250*time.Millisecond
	s.expect(http.StatusBadRequest, "table id", s.send(s.encoder, http.MethodPost, path, emsgOf(at, section[1:])))
	s.expect(http.StatusBadRequest, "the limit is 1h", s.send(s.encoder, http.MethodPost, path, emsgOf(at+2*time.Hour, section)))
	s.expect(http.StatusOK, "", s.send(s.encoder, http.MethodPost, path, emsgOf(at, section)))

	slot := c.publish(c.sites[0], s).Slot
	for _, s := range c.sites {
		s.awaitState(slot, "media")
		var reports []store.SlotReport
		must(0, json.Unmarshal([]byte(s.get(fmt.Sprintf("/slots/ch001?from=%d&to=%d", slot, slot+1)).body), &reports))
		if got := cue.Unpack(outcome.CuesOf(string(reports[0].Tracks[0].Cues))); len(got) != 1 || got[0].Start != at || got[0].Out != string(section) {
			t.Errorf("%s has %+v; want one break at %v", s.Name, got, at)
		}
	}
}

func TestACueIsAcknowledgedOnlyOnceItIsOnDisk(t *testing.T) {
	c := startCluster(t)
	s, at := c.sites[0], c.ch.Segment.Times(c.next)+time.Minute
	sendCue := func() answer {
		return s.send(s.encoder, http.MethodPost, "/ingest/ch001/scte35", emsgOf(at, scte35.Insert(scte35.Action{Event: 7}, 0)))
	}
	s.awaitVoting()
	release := s.votesFault.hang(t)
	s.expect(http.StatusServiceUnavailable, "a sync has taken more than", sendCue())
	release()
	s.awaitVoting()
	s.expect(http.StatusOK, "", sendCue())
}
