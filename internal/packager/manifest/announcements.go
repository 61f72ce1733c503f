package manifest

import (
	"slices"
	"strings"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// An output that is meant for advertisements lists a break before it starts, so that they can be fetched in time.

// announce ends a live playlist with the breaks that its newest slot knows to be coming. One that is called off leaves it again,
// which HLS allows for a date range that no segment has reached. An append-only playlist can take nothing back, and so announces nothing.
func (w *breakTags) announce(l *Listing) {
	if l.Breaks == (config.Breaks{}) || l.Form != Live || l.finished() {
		return
	}
	ch, newest := l.Channel, l.Rows[len(l.Rows)-1]
	if l.Parts != nil {
		ch, newest = l.Parts.Channel, l.Parts.Rows[len(l.Parts.Rows)-1]
	}
	w.ranges(ch, newest, newest.To-1, newest.To) // it may have left them to its tail
	coming := cue.Announced(newest.Cues())
	all := slices.Concat(w.breaks, coming)
	for _, b := range coming {
		if w.Split {
			w.startRange(ch, b)
		}
		w.interstitial(ch, b, all)
	}
}

// isInterstitial reports whether the output has players fetch advertisements for one of a slot's breaks. They would play two at once
// for one that begins inside another.
func (w *breakTags) isInterstitial(b cue.Break, all []cue.Break) bool {
	return w.Interstitials != "" && b.Interrupts() && !b.BeganInside(all)
}

// interstitial writes the date range that has players take a break's advertisements from the output's asset list. With no
// X-RESUME-OFFSET, they take the place of as much of the stream as they last.
func (w *breakTags) interstitial(ch *config.Channel, b cue.Break, all []cue.Break) {
	if !w.isInterstitial(b, all) {
		return
	}
	separator := "?"
	if strings.Contains(w.Interstitials, "?") {
		separator = "&"
	}
	if w.interstitialRange(ch, b); b.Planned > 0 {
		w.raw(",PLANNED-DURATION=").seconds(b.Planned)
	}
	w.raw(`,X-ASSET-LIST="`).raw(w.Interstitials).raw(separator).raw("_HLS_interstitial_id=ad-").number(int64(b.ID()))
	if w.raw("&channel=").name(ch.Name).raw("&event=").number(int64(b.Event)); b.Planned > 0 {
		w.raw("&duration=").seconds(b.Planned)
	}
	w.raw("\"\n")
}

// interstitialEnd adds how long the break lasted. An attribute may be added and never changed, so the limit waits until that is known.
func (w *breakTags) interstitialEnd(ch *config.Channel, b cue.Break, all []cue.Break) {
	if w.isInterstitial(b, all) {
		w.interstitialRange(ch, b).raw(",DURATION=").seconds(b.End - b.Start).raw(",X-PLAYOUT-LIMIT=").seconds(b.End - b.Start).raw("\n")
	}
}

// interstitialRange starts either tag. Without ONCE, hls.js decides anew at each reload whether the advertisement goes into the
// programme's buffer, and shows none if it changes its mind: journal/bugs/hlsjs-skips-an-interstitial.md.
func (t *text) interstitialRange(ch *config.Channel, b cue.Break) *text {
	t.raw(`#EXT-X-DATERANGE:ID="ad-`).number(int64(b.ID())).raw(`",CLASS="com.apple.hls.interstitial",CUE="ONCE"`)
	return t.raw(`,START-DATE="`).date(ch.Epoch.Add(b.Start)).raw(`"`)
}
