package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"lockstep/test/players/audience"
)

const gapMark = "<FailoverContent"

var (
	periodElement  = regexp.MustCompile(`(?s)<Period .*?</Period>\n`)
	setElement     = regexp.MustCompile(`(?s)<AdaptationSet .*?</AdaptationSet>\n`)
	representation = regexp.MustCompile(`(?s)<Representation id="([^"]*)".*?<SegmentTimeline>(.*?)</SegmentTimeline>`)
	publishTime    = regexp.MustCompile(`publishTime="([^"]*)"`)
	lastPeriod     = regexp.MustCompile(`(?s)^(.*<Period id="(\d+)" start="[^"]*")>\n<Adapt.*?<SegmentTimeline>(.*?)</SegmentTimeline>`)
	timelineRun    = regexp.MustCompile(`<S(?: t="(\d+)")? d="(\d+)"(?: r="(\d+)")?`)

	openLast = replace(`(?s)^(.*<Period [^>]*?)(?: duration="[^"]*")?>`, "$1>")
)

// without removes the elements for which unwanted holds.
func without(element *regexp.Regexp, unwanted func(string) bool) func(string) string {
	return func(mpd string) string {
		return element.ReplaceAllStringFunc(mpd, func(text string) string {
			if unwanted(text) {
				return ""
			}
			return text
		})
	}
}

// dropGapSets removes the AdaptationSets that hold no media.
var dropGapSets = without(setElement, func(set string) bool { return strings.Contains(set, gapMark) })

// keepPeriods leaves out each Period that has media of fewer kinds than least. The last one that is left stays open.
func keepPeriods(least int) func(string) string {
	drop := without(periodElement, func(p string) bool { return strings.Count(dropGapSets(p), "<AdaptationSet ") < least })
	return func(mpd string) string {
		if mpd = drop(mpd); !strings.Contains(mpd, `type="dynamic"`) {
			return mpd
		}
		if strings.Contains(mpd, "<Period ") {
			return openLast(mpd)
		}
		next := edgeOf(mpd)
		empty := fmt.Sprintf("<Period id=\"%d\" start=\"PT%.0fS\">\n</Period>\n", next, audience.NewChannel().Segment.Times(next).Seconds())
		return strings.Replace(mpd, "<UTCTiming", empty+"<UTCTiming", 1)
	}
}

// skipSlot leaves out a slot that lacks either kind, with whatever media it has.
var skipSlot = chain(keepPeriods(2), dropGapSets)

// edgeOf returns the slot after a live MPD's newest.
func edgeOf(mpd string) int64 {
	at, _ := time.Parse(time.RFC3339, publishTime.FindStringSubmatch(mpd)[1])
	return audience.NewChannel().SlotAt(at)
}

// jumpTimelines makes one Period of a live MPD, in which each track's timeline jumps over its gaps.
func jumpTimelines(mpd string) string {
	periods := periodElement.FindAllString(mpd, -1)
	if len(periods) == 0 {
		return mpd
	}
	timelines := map[string]string{}
	for _, r := range representation.FindAllStringSubmatch(dropGapSets(mpd), -1) {
		timelines[r[1]] += r[2]
	}
	only := representation.ReplaceAllStringFunc(periods[0], func(text string) string {
		r := representation.FindStringSubmatch(text)
		return strings.Replace(text, r[2], timelines[r[1]], 1)
	})
	only = chain(replace(`<Period [^>]*>`, `<Period id="0" start="PT0S">`), replace(` presentationTimeOffset="\d+"|gap/|<FailoverContent.*\n`, ""))(only)
	return strings.Replace(mpd, strings.Join(periods, ""), only, 1)
}

// closeLast gives a live MPD's last Period a duration as soon as a gap follows it.
func closeLast(mpd string) string {
	last := lastPeriod.FindStringSubmatch(mpd)
	if last == nil || !publishTime.MatchString(mpd) {
		return mpd
	}
	number := func(digits string) int64 { n, _ := strconv.ParseInt(digits, 10, 64); return n }
	var ticks int64
	for _, run := range timelineRun.FindAllStringSubmatch(last[3], -1) {
		ticks += number(run[1]) + number(run[2])*(1+number(run[3]))
	}
	ch := audience.NewChannel()
	end, _ := ch.Tracks[0].Grid.SlotNamed(ticks)
	if end == edgeOf(mpd) {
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
