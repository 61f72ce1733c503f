package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

func TestARecoveryFromSharesKeepsIdempotencyKeys(t *testing.T) {
	for _, survivor := range []string{"north-0", "a-encoder-0"} {
		c := newCluster(t, planText(1, ""))
		set := func(priority, key string) string {
			got := c.admin().call("PATCH /v1/channels/news", `{"priority": `+priority+`}`, "Idempotency-Key", key)
			return fmt.Sprint(got.Code, got.Header().Get("ETag"), got.Body)
		}
		first := map[string]string{"1": set("1", "key-1")}
		shares := c.loseLog(func() { first["2"], first["3"] = set("2", "key-2"), set("3", "key-3") }, survivor)
		if survivor == "a-encoder-0" {
			share := follower.Copy{Items: shares.Items}
			share.Position.Revision = shares.Revisions[survivor]
			shares = draft.Shares{Partial: map[string]follower.Copy{survivor: share}}
		}
		c.recoverFrom(shares)
		for _, priority := range []string{"1", "2"} {
			if again := set(priority, "key-"+priority); again != first[priority] {
				t.Errorf("from %s: the answer was %s, and is now %s", survivor, first[priority], again)
			}
			c.expectKeys("news", `{"priority": 3}`)
		}
	}
}

func TestARecoveryFromSharesKeepsUnusedLadders(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	put := func(status int, name, bitrate string) {
		c.admin().expect(status, "PUT /v1/ladders/"+name, `[{"name": "audio", "kind": "audio", "bitrate": "`+bitrate+`"}]`)
	}
	ladders := func() map[string]document.Document {
		all := map[string]document.Document{}
		for name, ladder := range c.plan().Ladders() {
			all[name] = ladder.Value
		}
		return all
	}
	for _, name := range []string{"earlier", "changed", "deleted"} {
		put(201, name, "32k")
	}
	var want map[string]document.Document
	c.recoverFrom(c.loseLog(func() {
		put(201, "unused", "32k")
		put(201, "used", "32k")
		put(200, "changed", "64k")
		c.admin().expect(200, "DELETE /v1/ladders/deleted", "")
		c.admin().expect(201, "PUT /v1/channels/radio", `{"ladder": "used"}`)
		want = ladders()
	}, "north-0"))
	if got := ladders(); !maps.Equal(got, want) {
		t.Errorf("the ladders are %v, and were %v", got, want)
	}
}

func TestAReceiptGoesOnlyToTheGroupThatHasItsChange(t *testing.T) {
	c := newCluster(t, planText(3, ""))
	c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Hour))
	before := c.plan().Revision()
	c.admin().expect(200, "PATCH /v1/channels/match", `{"priority": 2}`, "Idempotency-Key", "k")
	for node, want := range map[string]bool{"north-0": false, "north-1": true, "a-store-2": false, "source": false, "gone": false} {
		if got := slices.ContainsFunc(c.plan().Changes(node, before).Items, state.IsReceipt); got != want {
			t.Errorf("%s has the receipt: %t", node, got)
		}
	}
}

func TestASharesReceiptsStayWithinTheirBound(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	followed, at := map[string]bool{}, c.plan().Revision()
	for i := range 40 {
		answer := document.Of(strings.Repeat("x", state.SharedReceiptBytes/8))
		c.commit(&state.Change{Receipt: &state.Receipt{Key: fmt.Sprint(i), Answer: answer}})
		if i > 12 && i < 30 { // it falls behind by more than a share holds
			continue
		}
		changes := c.plan().Changes("north-0", at)
		for _, item := range changes.Items {
			followed[item.Key] = len(item.Value) > 0 && state.IsReceipt(item)
		}
		maps.DeleteFunc(followed, func(_ string, has bool) bool { return !has })
		at = changes.Revision
		whole := map[string]bool{}
		for _, item := range c.plan().Changes("north-0", 0).Items {
			if state.IsReceipt(item) {
				whole[item.Key] = true
			}
		}
		if !maps.Equal(followed, whole) || len(whole) != min(i+1, 8) {
			t.Fatalf("after %d calls a follower has %v, and a whole share %v", i+1, followed, whole)
		}
	}
}

func TestARecoveryKeepsNoReceiptOfAChangeThatItHasLost(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	put := func() {
		c.admin().expect(201, "PUT /v1/ladders/spare", `[{"name": "audio", "kind": "audio", "bitrate": "32k"}]`, "Idempotency-Key", "k")
	}
	encoders := map[string]follower.Copy{}
	c.loseLog(func() {
		put()
		encoders["a-encoder-0"] = c.copyOf("a-encoder-0")
	})
	c.recoverFrom(draft.Shares{Partial: encoders})
	put()
}

func TestARepeatIsRefusedAfterARecoveryThatHasItsChangeAndNotItsReceipt(t *testing.T) {
	for _, survivor := range []string{"north-0", "a-store-0"} {
		c := newCluster(t, planText(1, ""))
		fire := func(status int, key string) {
			c.admin().expect(status, "POST /v1/channels/news/cues", `{"in": "10m", "duration": "30s"}`, "Idempotency-Key", key)
			c.wait(time.Minute)
		}
		c.recoverFrom(c.loseLog(func() {
			fire(201, "old")
			for i := range 10 {
				c.commit(&state.Change{Receipt: &state.Receipt{Key: fmt.Sprint(i), Answer: document.Of(strings.Repeat("x", state.SharedReceiptBytes/8))}})
			}
		}, survivor))
		fire(409, "old")
		fire(201, "new")
		if cues := c.plan().Channel("news").Cues; len(cues) != 2 {
			t.Errorf("from %s: the breaks are %v", survivor, cues)
		}
	}
}

func TestAFollowerHasTheSameSpentKeysAsAWholeShare(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	put := func(share map[string]string, changes follower.Changes) map[string]string {
		for _, item := range changes.Items {
			if state.IsSpentKeys(item) {
				share[item.Key] = string(item.Value)
			}
		}
		return share
	}
	followed, at := map[string]string{}, c.plan().Revision()
	for i := range 3000 {
		c.commit(&state.Change{Receipt: &state.Receipt{Key: fmt.Sprint(i), Answer: document.Of(strings.Repeat("x", 3000+i/2800*30000))}})
		if i%97 == 0 {
			changes := c.plan().Changes("north-0", at)
			if at = changes.Revision; !maps.Equal(put(followed, changes), put(map[string]string{}, c.plan().Changes("north-0", 0))) {
				t.Fatalf("after %d calls they differ", i+1)
			}
		}
	}
	if len(followed) != 3 {
		t.Errorf("it has %d blocks", len(followed))
	}
}
