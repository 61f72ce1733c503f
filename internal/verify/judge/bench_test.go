package judge

import (
	"bytes"
	"fmt"
	"testing"
)

// largeRecord is one track of each of 10,000 channels, followed in four regions for 4.5 million listings. Every channel has had a
// drop-out at each site, and each of 16 observers has noted the restart of each of 60 stores.
func largeRecord(b *testing.B) *File {
	const channels, slots, stores, observers = 10_000, 113, 20, 16
	r := healthy().Record
	r.End = endOf(firstSlot+slots) + 1000*ms
	r.Cluster.Origins = append(r.Cluster.Origins, Origin{"east-1", "east"}, Origin{"west-1", "west"})
	ch := r.Cluster.Channels[0]
	for i := range 5 {
		ch.Tracks = append(ch.Tracks, ch.Tracks[0])
		ch.Tracks[i+1].Name = fmt.Sprint(i)
	}
	p, grid := Playlist{Followed: []int{0, 1, 2, 3}}, NewGrid(&ch, &ch.Tracks[0])
	for slot := int64(firstSlot - window + 1); slot <= firstSlot+slots; slot++ {
		bounds, got := grid.Bounds(slot), endOf(slot)+300*ms
		p.Entries = append(p.Entries, Entry{Slot: slot, Name: bounds.Name, Length: bounds.Length})
		for origin := int16(0); origin < 4 && slot >= firstSlot; origin++ {
			p.Answers = append(p.Answers, Answer{
				Sent: got - 2000*ms, Got: got, First: slot - window + 1, Last: slot, Edition: slot, Origin: origin, Status: 200, Follower: true,
			})
		}
	}
	var file bytes.Buffer
	var shares [stores][]string
	out := NewWriter(&file)
	r.Cluster.Channels = nil
	for i := range channels {
		ch.Name = fmt.Sprint("ch", i)
		r.Cluster.Channels, shares[i%stores] = append(r.Cluster.Channels, ch), append(shares[i%stores], ch.Name)
		out.Add(i, []*Playlist{&p})
		for site := range r.Cluster.Sites {
			for _, t := range ch.Tracks {
				from := endOf(firstSlot + int64(i+10*site)%slots)
				r.Source.Losses = append(r.Source.Losses, Loss{Site: site, Channel: ch.Name, Track: t.Name, From: from, To: from + 300*ms})
			}
		}
	}
	for i := range 3 * stores * observers {
		store := i / observers
		from := r.Start + Time(store)*3000*ms + Time(i)*ms
		r.Faults.Outages = append(r.Faults.Outages, Outage{
			Window: between(from, from+1000*ms), Part: Store, Place: r.Cluster.Sites[store/stores], Channels: shares[store%stores],
		})
	}
	err := out.Finish(&r)
	if err != nil {
		b.Fatal(err)
	}
	opened, err := Open(bytes.NewReader(file.Bytes()))
	if err != nil {
		b.Fatal(err)
	}
	return opened
}

func BenchmarkJudge(b *testing.B) {
	file := largeRecord(b)
	for b.Loop() {
		report, err := Judge(Faults{}, file)
		if err != nil || !report.Clean() {
			b.Fatal(report, err)
		}
		b.ReportMetric(float64(report.Lag.Media.Count), "listings")
	}
}
