// Command plot draws the lag in a drill's report as SVG.
//
//	go run ./bench/plot < report.json > lag.svg
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"
	"strings"
)

const (
	width, height            = 800, 340
	left, right, top, bottom = 70, 780, 40, 295
)

type lag struct {
	Count  int     `json:"count"`
	Median float64 `json:"median_ms"`
	P99    float64 `json:"p99_ms"`
	Worst  float64 `json:"worst_ms"`
}

type report struct {
	Seconds float64 `json:"seconds"`
	Series  []struct {
		At    float64 `json:"at_s"`
		Media lag     `json:"media"`
	} `json:"series"`
}

var lines = []struct {
	name, colour string
	of           func(lag) float64
}{
	{"median", "#1d4ed8", func(l lag) float64 { return l.Median }},
	{"p99", "#b45309", func(l lag) float64 { return l.P99 }},
	{"worst", "#94a3b8", func(l lag) float64 { return l.Worst }},
}

func main() {
	var r report
	if err := json.NewDecoder(os.Stdin).Decode(&r); err != nil {
		log.Fatal(err)
	}
	const tick = 250 // milliseconds
	most := float64(tick)
	for _, point := range r.Series {
		most = max(most, math.Ceil(point.Media.Worst/tick)*tick)
	}
	x := func(s float64) float64 { return left + max(s, 0)/r.Seconds*(right-left) }
	y := func(ms float64) float64 { return bottom - ms/most*(bottom-top) }

	fmt.Printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="system-ui, sans-serif" font-size="13">`+"\n", width, height)
	fmt.Println(`<rect width="100%" height="100%" fill="#fff"/>`)
	for ms := 0.0; ms <= most; ms += tick * math.Ceil(most/tick/8) {
		fmt.Printf(`<path d="M%d %.0fH%d" stroke="#e2e8f0"/><text x="%d" y="%.0f" text-anchor="end">%.0f ms</text>`+"\n", left, y(ms), right, left-6, y(ms)+4, ms)
	}
	for s := 0.0; s <= r.Seconds; s += 10 * math.Ceil(r.Seconds/100) {
		fmt.Printf(`<text x="%.0f" y="%d" text-anchor="middle">%.0f s</text>`+"\n", x(s), bottom+22, s)
	}
	for i, line := range lines {
		var points strings.Builder
		for _, point := range r.Series {
			if point.Media.Count > 0 {
				fmt.Fprintf(&points, "%.0f,%.0f ", x(point.At), y(line.of(point.Media)))
			}
		}
		fmt.Printf(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", strings.TrimSpace(points.String()), line.colour)
		fmt.Printf(`<text x="%d" y="22" fill="%s" font-weight="600">%s</text>`+"\n", left+80*i, line.colour, line.name)
	}
	fmt.Println(`</svg>`)
}
