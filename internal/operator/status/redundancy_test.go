package status

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/protocol/anchor"
)

var storesInOrder = []string{"a-1", "b-1", "c-1"}

// expectRedundancy checks what is said of the first channel, and which sites may not be stopped.
func expectRedundancy(t *testing.T, report Report, says, needed string) {
	t.Helper()
	var sites string
	for _, site := range report.Sites {
		if site.Needed != "" {
			sites += site.Name
		}
	}
	ch := report.Channels[0]
	if sites != needed || (ch.State == Degraded) != (says != "") || !strings.Contains(ch.Reason, says) {
		t.Errorf("it is %s (%s), and needs sites %q; want %q and %q", ch.State, ch.Reason, sites, says, needed)
	}
}

func TestAFeedThatSomeSitesLackShowsBeforeTheStart(t *testing.T) {
	for _, c := range []struct {
		conditions   [3]string
		says, needed string
	}{
		{[3]string{"working", "working", "working"}, "", ""},
		{[3]string{"no packets", "no packets", "no packets"}, "", ""},
		{[3]string{"working", "no packets", "no packets"}, "no packets at b and c", "abc"},
		{[3]string{"working", "working", "no packets"}, "no packets at c", "ab"},
		{[3]string{"no packets", "port in use", "no packets"}, "port in use at b", "ac"},
	} {
		cluster := cluster()
		match := cluster.Channels[0]
		match.First = match.SlotAt(now.Add(time.Minute))
		got := healthy(cluster)
		for i, store := range storesInOrder {
			input := storenode.InputStatus{Channel: match.Name, Condition: c.conditions[i], Starting: true}
			got.stores[store].said.Encoders = []storenode.EncoderStatus{{Inputs: []storenode.InputStatus{input}}}
		}
		expectRedundancy(t, sumUp(cluster, got, now), c.says, c.needed)
	}
}

func TestADeadBackupShows(t *testing.T) {
	for _, c := range []struct {
		backups              [3]string
		pinned, says, needed string
	}{
		{[3]string{"placed", "placed", "placed"}, "", "", ""},
		{[3]string{"not fed", "not fed", "not fed"}, "", "the backup input does not reach a, b and c", ""},
		{[3]string{"not fed", "placed", "not fed"}, "", "the backup input does not reach a and c", "b"},
		{[3]string{"not fed", "placed", "not fed"}, "primary", "", ""},
	} {
		cluster := cluster()
		got := healthy(cluster)
		for i, store := range storesInOrder {
			got.stores[store].said.Channels[0].Feeds = &anchor.Status{
				Decided: anchor.Decided{Active: "primary", Pinned: c.pinned},
				Local:   anchor.Local{Standings: []anchor.LocalInput{{Input: "primary", Standing: "placed"}, {Input: "backup", Standing: c.backups[i]}}},
			}
		}
		expectRedundancy(t, sumUp(cluster, got, now), c.says, c.needed)
	}
}
