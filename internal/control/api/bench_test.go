package api

import (
	"fmt"
	"io"
	"runtime"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// grown returns a cluster with 400 active channels to a group, each with a feed, and some archived ones.
func grown(b *testing.B, active, archived int) *cluster {
	c := newCluster(b, planText(max(1, active/400), ""))
	create := func(prefix string, count int, keys func(int) string) {
		for i := 0; i < count; {
			d := draft.New(c.plan(), "bench", c.time())
			d.Loads = c.members[0].Loads
			for end := min(i+100, count); i < end; i++ {
				_, err := d.CreateChannel(fmt.Sprint(prefix, i), document.Document(keys(i)).Keys())
				c.must(err)
			}
			change, err := d.Finish()
			c.must(err)
			c.commit(change)
		}
	}
	for day := range 10 {
		create(fmt.Sprint("ended-", day, "-"), archived/10, func(int) string { return `{"ladder": "hd", "end": ` + c.in(time.Hour) + `}` })
		c.wait(24 * time.Hour)
		c.recordedToNow()
		c.must(c.members[0].ArchiveEnded(b.Context()))
	}
	create("active-", active, func(i int) string { return fmt.Sprintf(`{"ladder": "hd", "feed": {"input": "udp://:%d"}}`, 1024+i) })
	if got, all := c.plan().ChannelCount(); got != active+1 || all != active+archived+1 {
		b.Fatalf("%d of %d channels are active", got, all)
	}
	for i := range c.entries {
		c.entries[i].Data = nil // only the first member is used
	}
	return c
}

func heap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

// BenchmarkPlan shows what a member and a node spend on a change, as the plan grows. It leaves out the log and the network.
func BenchmarkPlan(b *testing.B) {
	for _, size := range [][2]int{{400, 0}, {10_000, 100_000}, {40_000, 100_000}} {
		b.Run(fmt.Sprintf("active=%d,archived=%d", size[0], size[1]), func(b *testing.B) {
			before := heap()
			c := grown(b, size[0], size[1])
			held, changes := heap()-before, 0
			call := func(status int, request, body string) {
				changes++
				user{c.members[0], fmt.Sprint("user-", changes%64), "limited-operator"}.expect(status, request, body)
			}
			b.Run("extend", func(b *testing.B) {
				for b.Loop() {
					call(200, fmt.Sprint("PATCH /v1/channels/active-", changes%size[0]), `{"end": `+c.in(time.Hour+time.Duration(changes)*time.Second)+`}`)
				}
				b.ReportMetric(held, "member-MiB")
			})
			b.Run("share", func(b *testing.B) {
				before := heap()
				share := c.shareOf("a-store-0")
				held, host := heap()-before, new(config.Cluster)
				for b.Loop() {
					b.StopTimer()
					at := c.plan().Revision()
					call(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Hour+time.Duration(changes)*time.Second)+`}`)
					b.StartTimer()
					c.must(share.Apply(c.plan().Changes("a-store-0", at)))
					share.Cluster(host)
				}
				b.ReportMetric(held, "node-MiB")
			})
			b.Run("idle", func(b *testing.B) {
				for s := c.plan(); b.Loop(); {
					s.Changes("a-store-0", s.Revision())
				}
			})
			b.Run("capture", func(b *testing.B) {
				for b.Loop() {
					c.plan().Snapshot()
				}
			})
			b.Run("snapshot", func(b *testing.B) {
				for b.Loop() {
					c.must(c.plan().Snapshot()(io.Discard))
				}
			})
			b.Run("add-store", func(b *testing.B) {
				for b.Loop() {
					c.admin().expect(201, "PUT /v1/nodes/added", `{"role": "store", "site": "a", "address": "added:1", "from": `+c.in(time.Hour)+`}`)
					b.StopTimer()
					c.admin().expect(200, "DELETE /v1/nodes/added", "")
					b.StartTimer()
				}
			})
			b.Run("create", func(b *testing.B) {
				for b.Loop() {
					call(201, fmt.Sprint("PUT /v1/channels/new-", changes), `{"ladder": "hd", "external": true}`)
				}
			})
		})
	}
}
