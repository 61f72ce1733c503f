package inputs

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/status"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

var blackAndSilent = Programme{Black: true, Silent: true}

// EvidenceStories are those in which some sites' input is bad, and the programme must go on unbroken.
// The bad sites always come first in the channel's order.
var EvidenceStories = []Story{
	goesBad("one-black", blackAndSilent, "black", 0),
	goesBad("two-black", blackAndSilent, "black", 0, 1),
	goesBad("two-frozen", Programme{Frozen: true}, "frozen", 0, 1),
	goesBad("other-programme", Programme{Name: 3}, "outvoted", 0),
	withSlowThirdSite(goesBad("two-silent", Programme{Silent: true}, "silent", 0, 1)),
	inParts(goesBad("parts-black", blackAndSilent, "black", 0, 1)),
	{Channel{Name: "two-stills", Others: []Programme{{Stills: true}}, Edit: inPlainOrder}, func(t *testing.T, f *Feed) {
		f.Primary.Splice(Programme{Stills: true}, 0, 1)
		f.Published(t, 1, 6).Expect(t, Want{})
	}},
	{Channel{Name: "unseen-damage", Primary: Programme{MPEG2: true}, Edit: inPlainOrder}, func(t *testing.T, f *Feed) {
		f.SleepUntil(1, 0)
		f.Primary.Damage(flattenKeyframes, 0)
		f.expectReason(t, "bad input at ashford (outvoted") // pictures so flat soon count as another programme
		f.Published(t, 0, 5).Expect(t, Want{})
	}},
}

// BlackProgramme is black and silent at every site, and must be published on time.
var BlackProgramme = Story{Channel{Name: "all-black", Others: []Programme{blackAndSilent}}, func(t *testing.T, f *Feed) {
	f.Primary.Splice(blackAndSilent)
	slots := f.Published(t, 1, 6)
	for _, s := range slots {
		if s.Lost() || s.Black != PerSlot || s.Silent < time.Second {
			t.Fatalf("slot %d is not black and silent:\n%s", s.Number, slots)
		}
	}
	f.expectReason(t, "the programme has been black for", "the programme has been silent for")
	incidents := f.statusClient().Incidents(t.Context(), f.Channel).Text()
	rig.Must(t, lacking(incidents, []string{"the programme was black"}))
	if strings.Contains(incidents, " late ") {
		t.Errorf("it was late:\n%s", incidents)
	}
}}

func inPlainOrder(ch *config.Channel) { ch.Order = [outcome.Sites]outcome.Site{0, 1, 2} }

// goesBad sends sites something else for three slots' time, which begins and ends in mid-slot.
func goesBad(name string, bad Programme, reason string, sites ...int) Story {
	return Story{Channel{Name: name, Others: []Programme{bad}, Edit: inPlainOrder}, func(t *testing.T, f *Feed) {
		f.SleepUntil(1, 300*time.Millisecond)
		f.Primary.Splice(bad, sites...)
		f.SleepUntil(4, 300*time.Millisecond)
		f.Primary.Splice(Programme{}, sites...)
		for _, site := range sites {
			f.expectReason(t, "bad input at "+f.Config.Sites[site].Name, reason)
		}
		f.expectSlotText(t, 3, "It won because the input was worse at ashford ("+reason+")", "bytes of the primary input")
		slots := f.Published(t, 0, 6)
		slots.Expect(t, Want{})
		if slots[0].Name != 0 {
			t.Errorf("another programme is on air:\n%s", slots)
		}
	}}
}

// withSlowThirdSite puts its input behind by far more than repair_after.
func withSlowThirdSite(s Story) Story {
	return Story{s.Channel, func(t *testing.T, f *Feed) {
		f.Primary.Delay(800*time.Millisecond, 2)
		s.Tell(t, f)
	}}
}

func inParts(s Story) Story {
	s.Edit = func(ch *config.Channel) {
		inPlainOrder(ch)
		cut, err := ch.InParts(timeline.NewRatio(1, 2))
		if err != nil {
			panic(err)
		}
		*ch = *cut
	}
	return s
}

// flattenKeyframes flips the one bit of an MPEG-2 keyframe that takes most of its contrast away. No counter, size or decoder shows that.
func flattenKeyframes(u mpegts.Unit, packets []byte) []byte {
	const intraDCPrecision = 0b1000
	codingExtension := []byte{0, 0, 1, 0xb5, 0x8f, 0xff}
	at := bytes.Index(packets, codingExtension)
	if u.Key && at >= 0 {
		packets[at+len(codingExtension)] |= intraDCPrecision
	}
	return packets
}

func (f *Feed) statusClient() status.Client {
	return status.Client{Cluster: f.Config, HTTP: f.Credentials(pki.OperatorName).Client}
}

func lacking(text string, phrases []string) error {
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			return fmt.Errorf("%q is not in:\n%s", phrase, text)
		}
	}
	return nil
}

// expectReason waits for `status` to say these things of the channel.
func (f *Feed) expectReason(t *testing.T, phrases ...string) {
	t.Helper()
	client := f.statusClient()
	rig.Eventually(t, 10*time.Second, func() error {
		channels := client.Report(t.Context()).Channels
		i := slices.IndexFunc(channels, func(c status.Channel) bool { return c.Name == f.Channel.Name })
		return lacking(channels[i].Reason, phrases)
	})
}

// expectSlotText is the same for `status --slot`.
func (f *Feed) expectSlotText(t *testing.T, slot int, phrases ...string) {
	t.Helper()
	client, ch := f.statusClient(), f.Config.Channel(f.Channel.Name)
	n := ch.SlotAt(f.At(slot, 0))
	rig.Eventually(t, 10*time.Second, func() error { return lacking(client.History(t.Context(), ch, n, n+1).Text(), phrases) })
}
