package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

// planned returns the nodes and a channel as the plan has them.
func (c *cluster) planned(name string) (*config.Cluster, *config.Channel) {
	c.Helper()
	nodes, err := c.plan().Topology().Parsed()
	c.must(err)
	ch, err := c.plan().Channel(name).Read(nodes)
	c.must(err)
	return nodes.Nodes(), ch
}

func (c *cluster) encoderAtA(channel string) string {
	nodes, ch := c.planned(channel)
	return nodes.EncoderOf(0, ch)
}

func TestAPushedFeedStaysOnTheHostThatItIsSentTo(t *testing.T) {
	const each = 8
	c := newCluster(t, planText(2, ""))
	for i := range each {
		c.operator().create(fmt.Sprint("pushed", i), fmt.Sprintf(`, "group": "default", "feed": {"input": "udp://0.0.0.0:%d"}`, 5000+i))
		c.operator().create(fmt.Sprint("called", i), fmt.Sprintf(`, "group": "default", "feed": {"input": "srt://venue:%d"}`, 5000+i))
	}
	count := func(kind, encoder string) (n int) {
		for i := range each {
			if c.encoderAtA(fmt.Sprint(kind, i)) == encoder {
				n++
			}
		}
		return n
	}
	apply := func(old, replacement string) {
		c.admin().expect(200, "POST /v1/apply", c.application(strings.Replace(c.admin().exportText(""), old, replacement, 1), ""))
	}
	c.wait(time.Minute)
	c.admin().expect(201, "PUT /v1/nodes/a-added", `{"role": "encoder", "site": "a", "address": "added:2"}`)
	if count("pushed", "a-encoder-0") != each || count("called", "a-added") == 0 {
		t.Fatalf("%d pushed feeds have stayed, and %d others have moved", count("pushed", "a-encoder-0"), count("called", "a-added"))
	}
	for i := range each {
		if made, _ := c.members[0].Reassign(t.Context(), []draft.Reassignment{{Channel: fmt.Sprint("pushed", i), Encoder: "a-added"}}); len(made) > 0 {
			t.Errorf("the cluster has moved %s by itself", made[0].Channel)
		}
	}
	if apply("a-encoder-0", "a-renamed"); count("pushed", "a-renamed") != each {
		t.Errorf("only %d have followed their host's encoder to its new name", count("pushed", "a-renamed"))
	}
	for i := range each {
		name := fmt.Sprint("pushed", i)
		c.operator().expect(200, "PATCH /v1/channels/"+name, `{"priority": 1}`)
	}
	if count("pushed", "a-renamed") != each {
		t.Error("another key's change has moved a feed")
	}
}

func TestAnOperatorCanSendAPushedFeedToAnotherGroupsEncoders(t *testing.T) {
	const each = 8
	c := newCluster(t, planText(2, ""))
	for i := range each {
		c.operator().create(fmt.Sprint("pushed", i), fmt.Sprintf(`, "group": "default", "start": %s, "feed": {"input": "udp://0.0.0.0:%d"}`, c.in(time.Hour), 5000+i))
	}
	c.admin().expect(201, "PUT /v1/nodes/a-added", `{"role": "encoder", "site": "a", "address": "added:2"}`)
	for i := range each {
		name := fmt.Sprint("pushed", i)
		c.operator().expect(200, "PATCH /v1/channels/"+name, `{"encoders": "g1"}`)
		if got := c.encoderAtA(name); got != "a-encoder-1" {
			t.Errorf("%s is cut by %s", name, got)
		}
	}
}

func TestANewChannelIsNotGivenADeadEncoder(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.outlive("a-encoder-1", "c-store-0", "c-store-1", "c-encoder-0", "c-encoder-1")
	c.operator().create("match", `, "group": "g1"`)
	if got := c.encoderAtA("match"); got != "a-encoder-0" {
		t.Errorf("it is cut by %s", got)
	}
}

func TestANewChannelKeepsOffNodesThatDiedBeforeTheirSiteWentAway(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	site := []string{"a-store-1", "a-encoder-1", "a-store-0", "a-encoder-0"}
	c.outlive(site...)
	c.operator().create("early", `, "group": "g1"`)
	if store, encoder := c.plan().Channel("early").FirstVoters[0], c.encoderAtA("early"); store != "a-store-1" || encoder != "a-encoder-1" {
		t.Errorf("its site's nodes went together, and it has left its own for %s and %s", store, encoder)
	}
	c.outlive(site[:2]...)
	c.outlive(site...)
	c.operator().create("match", `, "group": "g1"`)
	if store, encoder := c.plan().Channel("match").FirstVoters[0], c.encoderAtA("match"); store != "a-store-0" || encoder != "a-encoder-0" {
		t.Errorf("it has %s and %s", store, encoder)
	}
}

func TestABookingThatIsMadeAgainLeavesItsDeadStore(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	keys := `, "group": "g1", "start": ` + c.in(time.Hour)
	c.operator().create("match", keys)
	_, cancelled := c.planned("match")
	c.cutOff(false, "a-store-1")
	for range 3 {
		c.admin().expect(200, "DELETE /v1/channels/match", "")
		c.operator().create("match", keys)
		_, ch := c.planned("match")
		if voters := ch.Creation.Voters; voters[0] == "a-store-1" {
			t.Errorf("its first voters are %v, of which the first is dead", voters)
		}
		if ch.Fingerprint() == cancelled.Fingerprint() {
			t.Error("a store that has missed the deletion could vote on the same slots")
		}
	}
}

func TestALargeStoreIsBookedOnlyForWhatItsOneLockCanTake(t *testing.T) {
	const tracks, ceiling = 16, 11_000
	c := newCluster(t, planText(1, ""))
	var ladder []string
	for i := range tracks {
		ladder = append(ladder, fmt.Sprintf(`{"name": "a%d", "kind": "audio", "bitrate": "32k"}`, i))
	}
	c.admin().expect(201, "PUT /v1/ladders/many", `[`+strings.Join(ladder, ",")+`]`)
	c.report("a-store-0", load.Report{Cores: 32})
	booked := 0
	for ; booked < ceiling; booked += tracks {
		a := c.operator().call(fmt.Sprint("PUT /v1/channels/c", booked), `{"ladder": "many", "segment": 1}`)
		if a.Code != 201 {
			if !strings.Contains(a.Body.String(), "segments a second") {
				t.Fatal(a.Body)
			}
			break
		}
	}
	if booked < ceiling/3 || booked > ceiling/2 {
		t.Errorf("it is booked for %d segments a second", booked)
	}
}
