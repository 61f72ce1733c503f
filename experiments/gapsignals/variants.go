package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"lockstep/test/players/audience"
)

// variant is one way to write a gap, or to set a player up for it.
type variant struct {
	name           string
	players        string              // an expression that matches the players it is for
	rewrite        func(string) string // changes each manifest
	setup          string              // changes the player's settings
	advised, slate bool
	alone          bool // no backup regions are listed
}

const (
	emptyPeriod = `<Period[^>]*>\n</Period>\n`
	retry       = `player.addEventListener("error", (e) => e.detail.code === 1011 && player.retryStreaming(0.5));`
)

var variants = []variant{
	{name: "shipped"},
	{name: "advised", advised: true},
	{name: "slate", slate: true},
	{name: "alone", alone: true},
	{name: "alone-advised", alone: true, advised: true},
	{name: "alone-no-start", alone: true, players: "hls", rewrite: replace(`#EXT-X-START:.*\n`, "")},

	{name: "no-start", players: "hls", rewrite: replace(`#EXT-X-START:.*\n`, "")},
	{name: "captions-unsaid", players: "hls", rewrite: replace(`,CLOSED-CAPTIONS=NONE`, "")},
	{name: "hold-back-10", players: "hls", rewrite: replace(`CAN-BLOCK-RELOAD=YES`, "$0,HOLD-BACK=10")},
	{name: "discontinuity", players: "hls", rewrite: replace(`(#EXT-X-GAP\n.*\n.*\n)(#EXT-X-PROGRAM.*\n#EXTINF)`, "$1#EXT-X-DISCONTINUITY\n$2")},
	{name: "hide-trailing", players: "hls", rewrite: replace(`(#EXT-X-PROGRAM.*\n#EXT-X-GAP\n.*\n.*\n)+$`, "")},

	{name: "delay-6", players: "dash", rewrite: replace(`Delay="PT10S"`, `Delay="PT6S"`)},
	{name: "no-duration", players: "dash", rewrite: replace(` duration="[^"]*"`, "")},
	{name: "no-period", players: "dash", rewrite: replace(emptyPeriod, "")},
	{name: "closed", players: "dash", rewrite: closeLast},
	{name: "closed-zero-first", players: "dash", rewrite: closeWith(`<Period id="none" start="PT0S" duration="PT0S"/>`, "")},
	{name: "closed-early-first", players: "dash", rewrite: closeWith(`<Period id="next"/>`, "")},
	{name: "closed-empty-last", players: "dash", rewrite: closeWith("", `<Period id="next"/>`)},

	{name: "call-play", players: `hls\.js`, setup: `player.on("hlsManifestParsed", () => video.play())`},
	{name: "on-boundary", players: `hls\.js`, setup: `player.config.startOnSegmentBoundary = true`},
	{name: "disabled-1s", players: "shaka-hls", setup: `player.configure("streaming.maxDisabledTime", 1)`},
	{name: "retry", players: "shaka-hls", setup: retry},
}

func replace(pattern, with string) func(string) string {
	expression := regexp.MustCompile(pattern)
	return func(manifest string) string { return expression.ReplaceAllString(manifest, with) }
}

var (
	publishTime = regexp.MustCompile(`publishTime="([^"]*)"`)
	lastPeriod  = regexp.MustCompile(`(?s)^(.*<Period id="(\d+)" start="[^"]*")>\n<Adapt.*?<SegmentTimeline>(.*?)</SegmentTimeline>`)
	timelineRun = regexp.MustCompile(`<S(?: t="(\d+)")? d="(\d+)"(?: r="(\d+)")?`)
)

// closeLast gives a live MPD's last Period a duration as soon as a gap follows it.
func closeLast(mpd string) string {
	last, published := lastPeriod.FindStringSubmatch(mpd), publishTime.FindStringSubmatch(mpd)
	if last == nil || published == nil {
		return mpd
	}
	number := func(digits string) int64 { n, _ := strconv.ParseInt(digits, 10, 64); return n }
	var ticks int64
	for _, run := range timelineRun.FindAllStringSubmatch(last[3], -1) {
		ticks += number(run[1]) + number(run[2])*(1+number(run[3]))
	}
	ch := audience.NewChannel()
	end, _ := ch.Tracks[0].Grid.SlotNamed(ticks)
	if at, _ := time.Parse(time.RFC3339, published[1]); end == ch.SlotAt(at) {
		return mpd
	}
	return fmt.Sprintf(`%s duration="PT%.0fS"%s`, last[1], ch.Segment.Times(end-number(last[2])).Seconds(), mpd[len(last[1]):])
}

// closeWith is closeLast, with a placeholder before or after so that the Period is not alone.
func closeWith(before, after string) func(string) string {
	return func(mpd string) string {
		closed := closeLast(mpd)
		if closed == mpd {
			return mpd
		}
		return strings.Replace(strings.Replace(closed, "<Period ", before+"<Period ", 1), "<UTCTiming", after+"<UTCTiming", 1)
	}
}
