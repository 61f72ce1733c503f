package ingest

import (
	"math"
	"testing"
)

func TestACopyThatLeapsToAnotherEncodersCountIsRefused(t *testing.T) {
	for _, counts := range []map[rune]int64{{'D': 70000, 'R': 1}, {'D': 1, 'R': 70000}, {'D': math.MaxUint32, 'R': 70000}} {
		for _, k := range []takeover{
			{script: "D0-20 R0-20 D20-50 D50-59 R20-50 R50-59 R59-69"},
			{script: "D0-20 R0-20 D20-50 R50-59"},
			{script: "D0-20 R0-20 R20-50 D50-59 R50-59"},
			{script: "D0-20 R0-20 D20-50 D50-59 R20-50 R50-59", kept: true},
			{script: "D0-20 R0-30 D30-59 R30-59 R59-69"},
			{script: "D0-50 R0-10 R50-59 R10-50 D50-59"},
			{script: "D0-50 R0-50 D50-59 R50-59", proxied: true},
			{script: "D0-20 R0-20 D50-59 R20-50", proxied: true},
		} {
			k.count = func(who rune, from int64) int64 { return counts[who] + from/10 }
			k.expect(t, "R", "lost")
		}
	}
}

// The dead encoder and its replacement had each made some frames before the slot: their age.
func TestNoWayOfCountingCostsAReplacementItsSlot(t *testing.T) {
	for name, count := range map[string]func(age, frame int64) int64{
		"zero":                 func(_, _ int64) int64 { return 0 },
		"constant":             func(age, _ int64) int64 { return 1 + age },
		"by one":               func(age, frame int64) int64 { return 1 + (age+frame)/10 },
		"anew in each segment": func(age, frame int64) int64 { return 1 + (age+frame)%60 },
		"shared by 30 tracks":  func(age, frame int64) int64 { return 1 + (age+frame)*30 },
		"milliseconds":         func(age, frame int64) int64 { return 1 + (age+frame)*1001/30 },
		"ticks":                func(age, frame int64) int64 { return 1 + (age+frame)*1001 },
		"ticks of the epoch":   func(_, frame int64) int64 { return (960 + frame) * 3003 },
		"wrapping":             func(age, frame int64) int64 { return math.MaxUint32 - 25 + age + frame },
		"anew in mid-slot": func(age, frame int64) int64 {
			if frame < 30 {
				return 1 + age + frame/10
			}
			return frame/10 - 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, dead := range []int64{0, 9, 19, 29, 49, 70000} {
				for _, replacement := range []int64{0, 70000} {
					for _, k := range []takeover{
						{script: "D0-20 R0-10 R10-20 R20-30 R30-50 R50-59", kept: true},
						{script: "D0-50 R0-30 R50-59 R30-50", kept: true},
						{script: "D0-10 R0-50 R30-59"},
						{script: "D0-10 R0-50 R30-50 R50-59", kept: true},
					} {
						k.count = func(who rune, from int64) int64 { return count(map[rune]int64{'D': dead, 'R': replacement}[who], from) }
						k.expect(t, "R")
					}
				}
			}
		})
	}
}
