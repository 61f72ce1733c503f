package api

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/plan/document"
)

func TestAnExportOfAnotherClusterOrHistoryIsRefused(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	admin := c.admin()
	admin.ClusterID = "ours"
	c.book("final", `"priority": 1`)
	edited := with(admin.exportText(""), "news", "priority: 3")
	admin.refused(422, "another cluster", "POST /v1/apply", c.application(strings.Replace(edited, "Cluster ours", "Cluster theirs", 1), ""))
	admin.refused(409, "no longer has the revision", "POST /v1/apply", c.application(strings.Replace(edited, "revision 2", "revision 9", 1), ""))
}

func TestAForcedExportOfALostRevisionDeletesNoRecordingThatItLeftOut(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.book("final", `"end": `+c.in(2*time.Hour))
	own := c.admin().exportText("")
	c.archiveAfter(3 * time.Hour)
	lost := strings.Replace(c.admin().exportText(""), "revision ", "revision 9", 1)
	c.admin().expect(200, "POST /v1/apply", strings.Replace(c.application(lost, own), "{", `{"force": true, `, 1))
	c.admin().expect(200, "GET /v1/channels/final", "")
}

func FuzzOriginOf(f *testing.F) {
	at := chain.Position{Generation: chain.Generation{Number: 2, ID: "abc"}, Revision: 7, Hash: 1<<64 - 1}
	f.Add(Exported{7, new(document.File), chain.Header{Cluster: "c1", At: at, Covers: chain.AllChannels}}.Text(nil))
	f.Add([]byte("# Mine.\n# The plan at revision 5, with the digest 00ff.\r\nsites: []\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		origin := OriginOf(text)
		if origin == nil {
			return
		}
		again := OriginOf(Exported{origin.At.Revision, new(document.File), origin.Header}.Text(nil))
		if again == nil || again.Header != origin.Header {
			t.Errorf("%+v is read back as %+v", origin, again)
		}
	})
}
