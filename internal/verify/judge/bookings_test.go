package judge

import (
	"strings"
	"testing"
)

// Only the first observer makes the calls, and the others go on expecting the channel.
func TestARefusedBookingIsOneFailureAndNoBadSlot(t *testing.T) {
	caller, other := healthy(), healthy()
	other.stall(20000 * ms)
	if report := verdictOn(t, caller, other); report.BadSlots == 0 {
		t.Fatalf("with no refusal:\n%v", report)
	}
	caller.Faults.Refusals = []Refusal{{Channel: "news", Cause: "its start has passed"}}
	report := verdictOn(t, caller, other)
	if report.Clean() || report.BadSlots > 0 || report.ByKind[RefusedBooking] != 1 || !strings.Contains(report.String(), "news: its start has passed") {
		t.Errorf("got:\n%v", report)
	}
}

func TestANodesOutageHitsTheChannelsThatItHadBeenGiven(t *testing.T) {
	for given, excused := range map[Time]bool{endOf(firstSlot): true, endOf(lastSlot): false} {
		s := healthy()
		s.gap()
		s.withhold(0, 1)
		s.outage(4000*ms, Encoder, "c", "")
		s.Faults.Outages[0].Node, s.Duties = "c-1", Duties{"c-1": {"news": given}, "c-2": {"news": 0}}
		if report := verdictOn(t, s); report.Clean() != excused {
			t.Errorf("given at %d:\n%v", given, report)
		}
	}
}
