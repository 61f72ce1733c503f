package status

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/gaprule"
)

// What a site's encoder delivered for a track's slot. All but the last two are a store's own words.
const (
	Complete   = "complete"
	Short      = "short"
	Distrusted = "distrusted"
	Tiebreaker = "tiebreaker" // none was due
	Absent     = "absent"
	Refused    = "refused" // absent, and the store has been refusing the track's uploads
	Unknown    = "unknown" // the site did not answer, or has left the slot to the archives
)

// refusalLasts is how long a store reports a refusal.
const refusalLasts = time.Minute

// The outcomes that stores report as gaps, though nothing is missing.
const (
	notCarried  = "not carried"
	noSubtitles = "no subtitles"
)

// What became of a track's slot, from least to most telling.
var outcomes = []string{Unknown, "open", "archived", "gap", notCarried, noSubtitles, "media"}

// History is what the three sites know of some slots of a channel.
type History struct {
	Channel string   `json:"channel"`
	Sites   []string `json:"sites"`  // the order of every Copies
	Tracks  []string `json:"tracks"` // the order of every Slot's Tracks
	Slots   []Slot   `json:"slots"`
	// Refusals is why the stores have refused the channel's uploads in the last minute.
	Refusals []string `json:"refusals,omitempty"`
	Inputs   []Input  `json:"inputs,omitempty"` // as they are now
	Feeds    *Feeds   `json:"feeds,omitempty"`
}

// Slot is one slot on every track.
type Slot struct {
	Slot   timeline.Slot `json:"slot"`
	Start  time.Time     `json:"start"`
	Tracks []Track       `json:"tracks"`
	Why    []string      `json:"why"` // one sentence for each group of tracks that fared alike
	// Reasons is what the sites wait for, or why they gave the slot up, in the gap rule's words.
	Reasons []string `json:"reasons,omitempty"`
	Timing  Timing   `json:"timing"`
	When    []string `json:"when,omitempty"` // the timing in words
	// Evidence is each site's, in words.
	Evidence []string `json:"evidence,omitempty"`
	// Content is known for as long as the stores keep the slot.
	Content packager.Content `json:"content,omitzero"`
}

// Track is one track's slot.
type Track struct {
	Outcome string              `json:"outcome"` // "media", "gap", "open", "archived", "not carried", "no subtitles" or "unknown"
	Digest  outcome.Digest      `json:"digest,omitzero"`
	Holders []string            `json:"holders,omitempty"` // sites known to hold the chosen bytes
	Copies  [outcome.Sites]Copy `json:"copies"`
}

// Copy is what one site's encoder delivered.
type Copy struct {
	Own    string `json:"own"`
	Chosen bool   `json:"chosen"` // it is the published one, byte for byte

	Evidence  outcome.Evidence `json:"evidence,omitzero"`
	Outranked string           `json:"outranked,omitempty"` // why it ranked below another site's
}

// History asks the stores that vote on the slots [from, to) of a channel, and its owners.
func (c Client) History(ctx context.Context, ch *config.Channel, from, to timeline.Slot) History {
	from = max(from, ch.First)
	to = max(from, min(to, ch.End))
	var all sync.WaitGroup
	var asked [outcome.Sites][]*answer[[]store.TimedSlot]
	var statuses [outcome.Sites]*answer[storenode.Status]
	for site := range outcome.Site(outcome.Sites) {
		tenures := c.Cluster.Tenures(site, ch)
		if custody := c.Cluster.Custody(site, ch, time.Now()); !slices.Equal(custody, tenures) {
			tenures = slices.Concat(custody, tenures) // a voter knows more of its own slots, so it has the last word
		}
		for _, tenure := range tenures {
			node, err := c.Cluster.Node("store", tenure.Store)
			if first, end := max(from, tenure.From), min(to, tenure.To); err == nil && first < end {
				path := fmt.Sprintf("/slots/%s?from=%d&to=%d", ch.Name, first, end)
				asked[site] = append(asked[site], ask[[]store.TimedSlot](ctx, c, &all, node, path))
			}
			// Before the channel starts it has no slots, but its feed may already be coming.
			if err == nil && max(from, tenure.From) < min(max(to, from+1), tenure.To) {
				statuses[site] = c.statusOf(ctx, &all, node)
			}
		}
	}
	listings := askOwners[map[timeline.Slot]time.Duration](ctx, c, &all, ch, fmt.Sprintf("/slots/%s?from=%d&to=%d", ch.Name, from, to))
	contents := askOwners[map[timeline.Slot]packager.Content](ctx, c, &all, ch, fmt.Sprintf("/slots/%s/contents?from=%d&to=%d", ch.Name, from, to))
	all.Wait()
	var reports [outcome.Sites][]store.TimedSlot
	for site := range asked {
		for _, a := range asked[site] {
			reports[site] = append(reports[site], a.said...)
		}
	}
	h := merge(c.Cluster, ch, from, to, reports)
	feeds := inputs{}
	var votes []vote
	for site, a := range statuses {
		if a != nil {
			feeds.add(h.Sites[site], a.said.Encoders)
			votes = append(votes, votesOn(ch.Name, h.Sites[site], a.said.Status)...)
			h.noteRefusals(ch, site, a.said.Refusals)
		}
	}
	h.Inputs, h.Feeds = feeds[ch.Name], feedsOf(votes)
	h.noteListings(c.Cluster, listings)
	h.noteContents(contents)
	h.explainAll()
	return h
}

// statusOf asks for a store's status, unless the recent report has it.
func (c Client) statusOf(ctx context.Context, all *sync.WaitGroup, store config.Node) *answer[storenode.Status] {
	if c.Recent != nil && c.Recent.stores[store.Name] != nil {
		return c.Recent.stores[store.Name]
	}
	return ask[storenode.Status](ctx, c, all, store, "/status")
}

// noteContents takes any owner's word, since they have the same outcomes. One may still lack the record with the blackouts.
func (h *History) noteContents(asked map[string]*answer[map[timeline.Slot]packager.Content]) {
	for _, a := range asked {
		for i := range h.Slots {
			known := &h.Slots[i].Content
			said, has := a.said[h.Slots[i].Slot]
			if has && !known.Slate && known.Blackout == nil {
				*known = said
			}
		}
	}
}

func merge(c *config.Cluster, ch *config.Channel, from, to timeline.Slot, reports [outcome.Sites][]store.TimedSlot) History {
	h := History{Channel: ch.Name, Slots: []Slot{}}
	for _, site := range c.Sites {
		h.Sites = append(h.Sites, site.Name)
	}
	for _, track := range ch.Tracks {
		h.Tracks = append(h.Tracks, track.Name)
	}
	blank := Track{Outcome: Unknown, Copies: [outcome.Sites]Copy{{Own: Unknown}, {Own: Unknown}, {Own: Unknown}}}
	for n := from; n < to; n++ {
		h.Slots = append(h.Slots, Slot{Slot: n, Start: ch.Start(n).UTC(), Tracks: slices.Repeat([]Track{blank}, len(ch.Tracks))})
	}
	for site := range reports {
		for _, r := range reports[site] {
			// A site with another ladder says nothing that can be lined up.
			if r.Slot < from || r.Slot >= to || len(r.Tracks) != len(ch.Tracks) {
				continue
			}
			for i, said := range r.Tracks {
				h.Slots[r.Slot-from].Tracks[i].add(site, said)
			}
			h.Slots[r.Slot-from].addEvidence(r.Evidence)
			h.Slots[r.Slot-from].addReason(saidBy(h.Sites[site], r.Why))
			h.Slots[r.Slot-from].addFreedGaps(site, r)
			timing := &h.Slots[r.Slot-from].Timing
			if !slices.ContainsFunc(r.Tracks, func(t store.TrackReport) bool { return t.State == "open" }) {
				timing.Decided = noted(timing.Decided, h.Sites[site], r.Decided)
			}
			if !slices.ContainsFunc(r.Tracks, func(t store.TrackReport) bool { return t.State == "media" && t.Own != Complete }) {
				timing.Copied = noted(timing.Copied, h.Sites[site], r.Copied)
			}
		}
	}
	return h
}

// saidBy puts a site's name into the one reason in which a store speaks of its own site.
func saidBy(site, why string) string {
	if why == gaprule.OwnEncoder.String() {
		return site + "'s encoder may yet bring it"
	}
	return why
}

func (s *Slot) addReason(why string) {
	if why != "" && !slices.Contains(s.Reasons, why) {
		s.Reasons = append(s.Reasons, why)
	}
}

// addFreedGaps takes what a store remembers of the gaps in a slot that it has left to the archives.
func (s *Slot) addFreedGaps(site int, said store.TimedSlot) {
	for _, gap := range said.FreedGaps {
		if gap.Track >= 0 && gap.Track < len(s.Tracks) {
			s.Tracks[gap.Track].add(site, store.TrackReport{State: "gap", Own: gap.Own})
			s.addReason(gap.Why)
		}
	}
}

// noteRefusals tells an encoder that sent nothing from one that was turned away.
func (h *History) noteRefusals(ch *config.Channel, site int, refusals []storenode.Refusal) {
	for _, r := range refusals {
		if r.Channel != ch.Name {
			continue
		}
		h.Refusals = append(h.Refusals, h.Sites[site]+" refused "+refusal(r))
		for _, slot := range h.Slots {
			for track := range slot.Tracks {
				own := &slot.Tracks[track].Copies[site].Own
				if *own == Absent && (r.Track == "" || r.Track == h.Tracks[track]) && slot.Start.Sub(r.Last).Abs() < refusalLasts {
					*own = Refused
				}
			}
		}
	}
}

func (h *History) explainAll() {
	for i := range h.Slots {
		h.Slots[i].Why, h.Slots[i].When = h.explain(h.Slots[i]), h.Slots[i].Timing.explain()
		h.Slots[i].Evidence = h.evidenceLines(h.Slots[i])
		if reasons := h.Slots[i].Reasons; len(reasons) > 0 {
			h.Slots[i].Why = append(h.Slots[i].Why, "The stores say: "+strings.Join(reasons, "; ")+".")
		}
	}
}

func (t *Track) add(site int, said store.TrackReport) {
	switch {
	case said.State == "gap" && said.Marks.Has(outcome.Absent):
		said.State = notCarried
	case said.State == "gap" && said.Marks.Has(outcome.Text):
		said.State = noSubtitles
	}
	if said.State != "archived" {
		t.Copies[site].Own, t.Copies[site].Chosen = said.Own, said.Chosen
	}
	if slices.Index(outcomes, said.State) > slices.Index(outcomes, t.Outcome) {
		t.Outcome, t.Digest = said.State, said.Digest
	}
	t.Holders = append(t.Holders, said.Holders...)
	slices.Sort(t.Holders)
	t.Holders = slices.Compact(t.Holders)
}

// isIdle reports whether nothing was due on the track, so that it says nothing of how the slot fared.
func (t Track) isIdle() bool { return t.Outcome == notCarried || t.Outcome == noSubtitles }

// ParseSlot reads a slot's number, or a time in it.
func ParseSlot(ch *config.Channel, text string) (timeline.Slot, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		at, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return 0, fmt.Errorf("%q is neither a slot's number nor an RFC 3339 time such as 2027-01-04T22:00:00Z", text)
		}
		n = ch.SlotAt(at)
	}
	if last := min(ch.End-1, ch.SlotAt(time.Now().Add(time.Hour))); n < ch.First || n > last {
		return 0, fmt.Errorf("%s has no slot %d: its first is %d, and the clock is in %d", ch.Name, n, ch.First, ch.SlotAt(time.Now()))
	}
	return n, nil
}
