package api

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// story is a random history of a scheduler's calls and an admin's applies.
type story struct {
	*generations
	*rand.Rand
	own     string   // the admin's cluster file
	exports []string // all that anybody has made
	made    int
	applied int // edits of exports
}

// things returns all that the plan has, by key.
func (c *cluster) things() map[string]document.Document {
	view := c.plan().View()
	things := map[string]document.Document{"topology": view.Topology.Document, "revoked": document.Of(view.Revoked)}
	for name, ladder := range view.Ladders {
		things[state.LadderKey(name)] = ladder.Value
	}
	for record := range view.Channels {
		if record.Exists() {
			things[state.ChannelKey(record.Name)] = record.Keys
		}
	}
	return things
}

func (s *story) expectThings(want map[string]document.Document, after string) {
	s.Helper()
	got := s.things()
	for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if got[key] != want[key] {
			s.Fatalf("%s is %s, and should be %s, after %s", key, got[key], want[key], after)
		}
	}
}

func pickOne[T any](s *story, all ...T) T { return all[s.IntN(len(all))] }

func (s *story) anyMatch() string { return fmt.Sprint("m", max(0, s.made-s.IntN(4))) }

// callAPI makes a call that may be refused.
func (s *story) callAPI() {
	admin, channel := s.admin(), " /v1/channels/"+s.anyMatch()
	switch s.IntN(12) {
	case 0, 1, 2:
		s.made++
		keys := pickOne(s, secretFeed, `"slate": true`, `"blackouts": [{"from": `+s.in(time.Hour)+`, "outputs": ["abroad"]}]`)
		admin.call(fmt.Sprint("PUT /v1/channels/m", s.made),
			fmt.Sprintf(`{"ladder": %q, "start": %s, "end": %s, %s}`, pickOne(s, "hd", "hd", "radio"), s.in(time.Hour), s.in(90*time.Minute), keys))
	case 3, 4:
		admin.call("PATCH"+channel, pickOne(s, `{"priority": null}`, `{"priority": 9}`, `{"end": null}`, `{"end": `+s.in(100*time.Minute)+`}`, `{"archive_retention": "48h"}`))
	case 5:
		admin.call("DELETE"+channel, "")
	case 6:
		admin.call("POST"+channel+"/holds", `{"from": `+s.in(0)+`}`)
	case 7:
		admin.call("PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "`+pickOne(s, "32k", "64k")+`"}]`)
	case 8:
		admin.call("DELETE /v1/ladders/radio", "")
	case 9:
		admin.call("PATCH /v1/settings", `{"outputs": {"abroad": `+pickOne(s, "{}", "null")+`}}`)
	case 10:
		admin.call(fmt.Sprint("PUT /v1/revocations/user", s.made), "")
	case 11:
		s.archiveAfter(2 * time.Hour)
	}
}

func (s *story) apply(text string) (done bool) {
	done = s.admin().call("POST /v1/apply", s.application(text, pickOne(s, s.own, s.own, ""))).Code == 200
	if done {
		s.own = string(OnceApplied([]byte(text), s.split(text)))
	}
	return done
}

// applyEdit edits one thing in an export, which is then used up.
func (s *story) applyEdit() {
	i, want := s.IntN(len(s.exports)), s.things()
	exported, name := s.exports[i], pickOne(s, "news", s.anyMatch(), s.anyMatch())
	s.exports = slices.DeleteFunc(s.exports, func(other string) bool { return other == exported })
	var text string
	var value document.Document
	switch s.IntN(3) {
	case 0:
		s.made++
		name = fmt.Sprint("m", s.made)
		keys := fmt.Sprintf(`{"name": %q, "ladder": "hd", "start": %s, "end": %s}`, name, s.in(time.Hour), s.in(90*time.Minute))
		text, value = exported+"  - "+keys+"\n", document.Of(document.Document(keys).Keys())
	case 1:
		text = without(exported, name)
	case 2:
		keys := want[state.ChannelKey(name)].Keys()
		keys["priority"] = 1 + s.IntN(3)
		text = regexp.MustCompile(`(\{name: `+name+`,.*) priority: \d,`).ReplaceAllString(exported, "$1")
		text, value = with(text, name, fmt.Sprint("priority: ", keys["priority"])), document.Of(keys)
	}
	if edited := document.Of(s.split(text)) != document.Of(s.split(exported)); s.apply(text) && edited {
		want[state.ChannelKey(name)] = value
		s.applied++
	}
	s.expectThings(want, "an edit of "+name+" in\n"+text)
}

// recover loses the log's latest changes, and any set of the other nodes' shares.
func (s *story) recover() {
	var survivors []string
	for _, node := range []string{"north-0", "a-store-1"} {
		if s.IntN(3) > 0 {
			survivors = append(survivors, node)
		}
	}
	before, encoders := s.things(), map[string]follower.Copy{}
	var confirmed map[string]document.Document
	var exported string
	shares := s.loseLog(func() {
		for range 4 {
			s.callAPI()
		}
		s.admin().call("PATCH /v1/channels/"+s.anyMatch(), `{"external": true}`)
		confirmed, exported = s.things(), s.admin().exportText("")
		for _, node := range []string{"a-encoder-0", "b-encoder-1"}[:s.IntN(3)] {
			share := s.plan().Changes(node, 0)
			encoders[node] = follower.Copy{Position: chain.Position{Revision: share.Revision}, Items: share.Items}
		}
	}, survivors...)
	shares.Partial = encoders
	s.beginGeneration(shares)
	after := s.things()
	for key := range before {
		kind, name := document.SplitKey(key)
		named := slices.ContainsFunc(s.plan().History(kind, name, 0), func(e *state.Event) bool { return e.Action == "lose" })
		if confirmed[key] != "" && after[key] == "" && !named {
			s.Fatalf("a recovery from %v and %d encoders has deleted %s", survivors, len(encoders), key)
		}
	}
	if len(survivors) < 2 {
		return // `recover` names the group that it has not heard
	}
	if maps.Equal(confirmed, after) {
		s.admin().expect(200, "POST /v1/apply", s.application(exported, ""))
	}
	// It also says that shares lack the ladders which no active channel uses.
	confirmed[state.LadderKey("radio")] = after[state.LadderKey("radio")]
	s.expectThings(confirmed, "a recovery from every group's share")
}

func TestConfirmedChangesSurviveAppliesAndRecoveries(t *testing.T) {
	all := []uint64{30, 50, 271} // each of which once failed
	for seed := range uint64(*seeds * 3) {
		all = append(all, seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			own := "outputs: {abroad: {}, home: {}}\n" + planText(2, "")
			s := &story{generations: withGenerations(newCluster(t, own)), Rand: rand.New(rand.NewPCG(seed, 1)), own: own}
			for range 150 {
				switch step := s.IntN(20); {
				case step < 3 || len(s.exports) == 0:
					s.exports = append(s.exports, pickOne(s, s.admin(), s.reader()).exportText(pickOne(s, "", "", "?archived")))
				case step < 5:
					want, text := s.things(), pickOne(s, s.exports...)
					if !s.apply(text) {
						t.Fatalf("an unedited export is refused:\n%s", text)
					}
					s.expectThings(want, "an unedited export")
				case step < 8:
					s.applyEdit()
				case step < 9:
					s.recover()
				default:
					s.callAPI()
				}
			}
			if s.applied == 0 {
				t.Error("no edit was applied")
			}
		})
	}
}
