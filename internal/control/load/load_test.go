package load

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAPeakIsTheGreatestSumAtAnySecond(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	period := func() Period {
		from := random.Int64N(40)
		return Period{from, from + 1 + random.Int64N(20)}
	}
	var c Calendar
	booked := map[string][]Booking{}
	for range 2000 {
		channel := fmt.Sprint(random.IntN(12))
		booked[channel] = nil
		for range random.IntN(3) {
			booked[channel] = append(booked[channel], Booking{fmt.Sprint(random.IntN(2)), period(), Demand{Disk: random.Int64N(100)}})
		}
		c.Book(channel, booked[channel])
		during, want := period(), int64(0)
		for at := during.From; at < during.To; at++ {
			var sum int64
			for _, bookings := range booked {
				for _, b := range bookings {
					if b.Node == "0" && b.From <= at && at < b.To {
						sum += b.Disk
					}
				}
			}
			want = max(want, sum)
		}
		got := c.Peak("0", during).Disk
		if got != want {
			t.Fatalf("the peak of %v is %d, want %d", during, got, want)
		}
	}
}

func TestAMemberThatWasPausedBlamesNoNode(t *testing.T) {
	var table Table
	start := time.Unix(1000, 0)
	table.SetNodes([]string{"store"})
	table.Tick(start)
	table.Hear("store", Report{Cores: 1})
	table.Tick(start.Add(time.Minute))
	if !table.Health("store").Well() {
		t.Errorf("it has %+v", table.Health("store"))
	}
	for i := range 12 {
		table.Tick(start.Add(time.Minute + time.Duration(i)*ReportEvery/4))
	}
	if table.Health("store").Well() {
		t.Error("a silent store is well")
	}
}

func FuzzReport(f *testing.F) {
	f.Add(`{"cores": 4, "busy": 1.5, "disk": 1000, "stalled": 0.1}`)
	f.Add(`{"cores": 1e-320, "busy": 60000}`)
	f.Fuzz(func(t *testing.T, text string) {
		var report Report
		if json.Unmarshal([]byte(text), &report) != nil || report.Check() != nil {
			return
		}
		var s Survey
		s.SetNodes([]string{"store"})
		s.Hear("store", report)
		share := s.Room(time.Time{}).Share("store", Period{0, 1}, Demand{Cores: 1})
		if math.IsNaN(share) || math.IsInf(share, 0) || share <= 0 {
			t.Errorf("its share is %v", share)
		}
	})
}
