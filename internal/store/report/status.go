package report

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Peers describes a store's.
func Peers(book *slots.Book) (all []PeerStatus) {
	for _, p := range book.Peers.All() {
		role, live := "store", p.Live()
		if !p.IsStore {
			role, live = "packager", live || book.Clock.Since(p.HeardAt) < policy.EchoWithin
		}
		if p.Present {
			all = append(all, PeerStatus{Name: p.Name, Role: role, Place: p.Place, Live: live, Starting: p.Starting})
		}
	}
	return all
}

// Channel is what is kept of one channel for its reports alone.
type Channel struct {
	*slots.Channel
	supply *supply.Channel

	timings     span.Map[Timing]
	gaps        []span.Map[gapRun] // by track
	mismatched  wire.Mismatches
	oldUploadAt time.Duration // 0 if there has been none
}

// New returns a channel with nothing to tell yet.
func New(encoders *supply.Channel) *Channel {
	return &Channel{Channel: encoders.Channel, supply: encoders}
}

// NoteMismatch says that a node configures the channel differently.
func (ch *Channel) NoteMismatch(p *health.Peer) { ch.mismatched.Note(p.Name, ch.Clock.Now.Mono) }

// NoteOldUpload says that the encoder has begun to send a gap that is older than max_source_skew.
func (ch *Channel) NoteOldUpload() { ch.oldUploadAt = ch.Clock.Running() }

// Status returns as much of the channel's as its slots and its encoder show.
func (ch *Channel) Status() ChannelStatus {
	status := ChannelStatus{
		Name: ch.Cfg.Name, Now: ch.Slot(), Top: ch.Top(), LowWatermark: ch.LowWatermark.Below,
		SourceOffset: ch.Source.Offset, Halted: ch.Halted, UnconfirmedJump: ch.supply.UnconfirmedJump(),
	}
	status.Left = !ch.MembershipAt(status.Top).Mine && !ch.MembershipAt(status.Now).Mine
	status.Outgoing = slices.ContainsFunc(ch.Memberships, func(s slots.Membership) bool {
		kept := max(s.From, ch.ExpiredBelow()) < min(s.To, status.Now+1, ch.Cfg.End)
		return kept && s.Named && ch.Tenures[ch.Site].At(s.From).Store != ch.Store
	})
	status.Delivered = config.Forever
	for _, t := range ch.Tracks {
		madeHere := ch.Cfg.Feed == nil || ch.Cfg.Tracks[t.Index].Kind != config.Text // Lockstep's encoder makes no subtitles
		if madeHere && ch.Cfg.Carries(int(t.Index), status.Now-1) {
			status.Delivered = min(status.Delivered, ch.supply.Of(t).Delivered())
		}
		status.Open += t.OpenSlots()
		status.Unfed = status.Unfed || madeHere && !ch.IsTiebreaker(ch.Site) && ch.unfed(t, status.Now)
	}
	status.Behind = status.Unfed && ch.oldUploadAt != 0 && ch.Clock.Since(ch.oldUploadAt) < UnfedSegments*ch.Segment
	status.Mismatched = ch.mismatched.Recent(ch.Clock.Now.Mono)
	return status
}

// UnfedSegments is more than a drop-out costs, so that only an encoder which has stopped raises an alarm.
const UnfedSegments = 4

// unfed reports whether the slots of the last unfedSegments before now were all due from this site's encoder,
// and it has delivered none. It is Delivered, with the reasons for silence left out.
func (ch *Channel) unfed(t *slots.Track, now timeline.Slot) bool {
	from := now - ch.Cfg.Slots(UnfedSegments)
	if justStarted := ch.Clock.Since(ch.Clock.StartedAt) < UnfedSegments*ch.Segment; justStarted || ch.supply.Of(t).Delivered() > from {
		return false
	}
	for n := from; n < now; n++ {
		if due := ch.Cfg.Carries(int(t.Index), n) && n < ch.Cfg.End && ch.MembershipAt(n).Mine; !due || !ch.Cfg.Trusts(ch.Site, n) {
			return false
		}
	}
	return true
}
