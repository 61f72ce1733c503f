package main

import "regexp"

// variant is one way to write a gap, or to set a player up for it.
type variant struct {
	name           string
	players        string              // an expression that matches the players it is for
	rewrite        func(string) string // changes each manifest
	setup          string              // changes the player's settings
	advised, slate bool
	alone          bool // no backup regions are listed
	unmarked       bool // a pause starts no Periods
	whole          bool // the window after a long pause does not start short
}

const (
	emptyPeriod = `<Period[^>]*>\n</Period>\n`
	retry       = `player.addEventListener("error", (e) => e.detail.code === 1011 && player.retryStreaming(0.5));`
)

var variants = []variant{
	{name: "shipped"},
	{name: "advised", advised: true},
	{name: "whole-advised", whole: true, advised: true},
	{name: "slate", slate: true},
	{name: "alone", alone: true},
	{name: "alone-advised", alone: true, advised: true},
	{name: "alone-no-start", alone: true, players: "hls", rewrite: replace(`#EXT-X-START:.*\n`, "")},

	{name: "no-start", players: "hls", rewrite: replace(`#EXT-X-START:.*\n`, "")},
	{name: "start-6", players: "hls", rewrite: replace(`#EXT-X-START:TIME-OFFSET=-7.800\n`, "")},
	{name: "start-10", players: "hls", rewrite: replace(`TIME-OFFSET=-7.800`, "TIME-OFFSET=-9.800")},
	{name: "hold-back-8", players: "hls", rewrite: chain(replace(`#EXT-X-START:.*\n`, ""), replace(`CAN-BLOCK-RELOAD=YES`, "$0,HOLD-BACK=8"))},
	{name: "captions-unsaid", players: "hls", rewrite: replace(`,CLOSED-CAPTIONS=NONE`, "")},
	{name: "hold-back-10", players: "hls", rewrite: replace(`CAN-BLOCK-RELOAD=YES`, "$0,HOLD-BACK=10")},
	{name: "discontinuity", players: "hls", rewrite: replace(`(#EXT-X-GAP\n.*\n.*\n)(#EXT-X-PROGRAM.*\n#EXTINF)`, "$1#EXT-X-DISCONTINUITY\n$2")},
	{name: "hide-trailing", players: "hls", rewrite: replace(`(#EXT-X-PROGRAM.*\n#EXT-X-GAP\n.*\n.*\n)+$`, "")},

	{name: "unmarked", players: "dash", unmarked: true},
	{name: "delay-6", players: "dash", rewrite: replace(`Delay="PT10S"`, `Delay="PT6S"`)},
	{name: "no-duration", players: "dash", rewrite: chain(skipSlot, replace(` duration="[^"]*"`, ""))},
	{name: "gone", players: "dash", rewrite: replace(`gap/`, "")},
	{name: "empty-timeline", players: "dash", rewrite: replace(`(</FailoverContent>\n<SegmentTimeline>).*</`, "$1</")},
	{name: "no-set", players: "dash", rewrite: chain(keepPeriods(1), dropGapSets)},
	{name: "jump", players: "dash", rewrite: jumpTimelines},
	{name: "offer-lost", players: "dash", rewrite: replace(`</AdaptationSet>\n<AdaptationSet .*\n<EssentialProperty.*\n`, "")},
	{name: "skip-slot", players: "dash", rewrite: skipSlot},
	{name: "no-period", players: "dash", rewrite: chain(skipSlot, replace(emptyPeriod, ""))},
	{name: "closed", players: "dash", rewrite: chain(skipSlot, closeLast)},
	{name: "closed-zero-first", players: "dash", rewrite: chain(skipSlot, closeWith(`<Period id="none" start="PT0S" duration="PT0S"/>`, ""))},
	{name: "closed-early-first", players: "dash", rewrite: chain(skipSlot, closeWith(`<Period id="next"/>`, ""))},
	{name: "closed-empty-last", players: "dash", rewrite: chain(skipSlot, closeWith("", `<Period id="next"/>`))},

	{name: "call-play", players: `hls\.js`, setup: `player.on("hlsManifestParsed", () => video.play())`},
	{name: "on-boundary", players: `hls\.js`, setup: `player.config.startOnSegmentBoundary = true`},
	{name: "disabled-1s", players: "shaka-hls", setup: `player.configure("streaming.maxDisabledTime", 1)`},
	{name: "retry", players: "shaka-hls", setup: retry},
}

func replace(pattern, with string) func(string) string {
	expression := regexp.MustCompile(pattern)
	return func(manifest string) string { return expression.ReplaceAllString(manifest, with) }
}

func chain(rewrites ...func(string) string) func(string) string {
	return func(manifest string) string {
		for _, rewrite := range rewrites {
			manifest = rewrite(manifest)
		}
		return manifest
	}
}
