package controlnode

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

// planWithSecrets has a key server, and a feed with a passphrase for each site. Encoder "idle" is of another group.
func planWithSecrets(t *testing.T) (*state.State, *document.File) {
	text := "key_servers: {drm: {speke: 'https://drm.example/speke?token=secret-of-drm', systems: [widevine]}}\nsites:\n"
	var inputs []string
	for _, site := range []string{"a", "b", "c"} {
		text += strings.ReplaceAll(`  - name: X
    stores: [{name: X-store, address: 'X:1', data: d}, {name: X-other, group: other, address: 'X:2', data: e}]
    encoders: [{name: X-encoder, address: 'X:3'}, {name: X-idle, group: other, address: 'X:4'}]
`, "X", site)
		inputs = append(inputs, fmt.Sprintf("%s: 'srt://:9000?mode=listener&passphrase=secret-of-%[1]s'", site))
	}
	text += "regions:\n"
	for _, region := range []string{"north", "south"} {
		text += strings.ReplaceAll(`  - name: X
    archive: {dir: X, retention: 24h}
    packagers: [{name: X-1, address: 'X:1', viewers: ':80', data: d}, {name: X-2, group: other, address: 'X:2', viewers: ':81', data: e}]
`, "X", region)
	}
	file, _, err := document.Split([]byte(text+`ladders: {tv: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 640, height: 360}]}
channels: [{name: match, ladder: tv, group: default, start: 2100-01-01T00:00:00Z, feed: {input: {`+strings.Join(inputs, ", ")+"}}}]"), "/")
	if err != nil {
		t.Fatal(err)
	}
	seed, err := draft.Seed(file, "format", time.Now())
	if err != nil {
		t.Fatal(err)
	}
	plan := state.New()
	plan.Apply(raftlog.Entry{Revision: 1, Generation: 1, Data: seed.Encode()})
	return plan, file
}

func secretsIn(value any) string {
	found := regexp.MustCompile(`secret-of-\w+`).FindAllString(string(document.Of(value)), -1)
	slices.Sort(found)
	return strings.ReplaceAll(strings.Join(slices.Compact(found), " "), "secret-of-", "")
}

// shareOf returns a node's as a peer may have it.
func (all *screenings) shareOf(t *testing.T, plan *state.State, node string, peer pki.Identity) []follower.Item {
	items, err := all.screen(t.Context(), plan.Changes(node, 0).Items, peer, plan.Topology().TagsOf(peer.Name))
	if err != nil {
		t.Fatal(err)
	}
	return items
}

func TestAnItemIsScreenedOnceAndNotForACallerThatHasGone(t *testing.T) {
	var screened screenings
	peer := pki.Identity{Role: pki.Encoder, Name: "b-encoder", Place: "b"}
	show := func(ctx context.Context, key, text string) ([]follower.Item, error) {
		return screened.screen(ctx, []follower.Item{{Key: key, Value: []byte(document.Of(text + "?passphrase=secret"))}}, peer, nil)
	}
	first, _ := show(t.Context(), "item", "first")
	if again, _ := show(t.Context(), "item", "first"); &again[0].Value[0] != &first[0].Value[0] {
		t.Error("it was worked out twice")
	}
	if next, _ := show(t.Context(), "item", "next"); !strings.Contains(string(next[0].Value), "next") {
		t.Errorf("after a change it is %s", next[0].Value)
	}
	gone, giveUp := context.WithCancel(t.Context())
	giveUp()
	if _, err := show(gone, "other", "first"); err == nil || len(screened.byKey) != 1 {
		t.Error("it works for a caller that has gone")
	}
	screened.byKey["item"].bytes += maxScreenedBytes
	screened.bytes += maxScreenedBytes
	if shown, _ := show(t.Context(), "other", "first"); screened.bytes > maxScreenedBytes || len(shown[0].Value) == 0 {
		t.Errorf("it keeps %d bytes, and shows %s", screened.bytes, shown[0].Value)
	}
}

func TestANodeGetsOnlyTheSecretsThatItNeeds(t *testing.T) {
	plan, _ := planWithSecrets(t)
	var screened screenings
	for peer, want := range map[pki.Identity]string{
		{Role: pki.Store, Name: "a-store", Place: "a"}:     "a b c drm",
		{Role: pki.Encoder, Name: "b-encoder", Place: "b"}: "b",
		{Role: pki.Encoder, Name: "b-idle", Place: "b"}:    "",
		{Role: pki.Source, Name: "source"}:                 "",
		{Role: pki.Packager, Name: "gone", Place: "north"}: "",
		{Role: pki.Store, Name: "gone", Place: "a"}:        "",
	} {
		own, lent := screened.shareOf(t, plan, peer.Name, peer), screened.shareOf(t, plan, "a-store", peer)
		if secretsIn(own) != want || secretsIn(lent) != want {
			t.Errorf("%v gets %q, and can borrow %q; want %q", peer, secretsIn(own), secretsIn(lent), want)
		}
	}
}

func TestARecoveryFromEncodersJoinsTheirSecretsAndNamesThoseThatNobodyHas(t *testing.T) {
	plan, file := planWithSecrets(t)
	for _, test := range []struct {
		sites, secrets, doubtful string
		file                     *document.File
	}{
		{"a b c", "a b c", "[topology]", nil},
		{"a c", "a c", "[channel/match topology]", nil},
		{"a", "a b c drm", "[channel/match topology]", file},
	} {
		shares := draft.Shares{Partial: map[string]follower.Copy{}}
		for site := range strings.FieldsSeq(test.sites) {
			peer := pki.Identity{Role: pki.Encoder, Name: site + "-encoder", Place: site}
			shares.Partial[peer.Name] = follower.Copy{Position: chain.Position{Revision: 1}, Items: new(screenings).shareOf(t, plan, peer.Name, peer)}
		}
		doubtful := shares.JoinSecrets(state.New(), test.file)
		change, err := draft.Recover(state.New(), shares, 0, "admin", time.Now())
		if err != nil || secretsIn(change) != test.secrets || fmt.Sprint(doubtful) != test.doubtful {
			t.Errorf("from %s it has %q and names %v: %v", test.sites, secretsIn(change), doubtful, err)
		}
		if strings.Contains(string(document.Of(change)), config.HiddenPassphrase) {
			t.Errorf("from %s, what hides a secret has become one", test.sites)
		}
	}
}
