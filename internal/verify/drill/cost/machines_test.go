package cost

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"lockstep/internal/verify/judge"
)

func TestAMachineIsMeasuredThroughTheNodeThatOutlivesTheOthers(t *testing.T) {
	seconds := 100
	serve := func(until int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if seconds <= until {
				fmt.Fprintf(w, "# TYPE lockstep_machine_busy_seconds_total counter\nlockstep_machine_busy_seconds_total %d\n", 3*seconds)
				fmt.Fprintf(w, "# TYPE lockstep_machine_stolen_seconds_total counter\nlockstep_machine_stolen_seconds_total %d\n", seconds)
				fmt.Fprintf(w, "# TYPE lockstep_machine_udp_dropped_total counter\nlockstep_machine_udp_dropped_total %d\n", 7*seconds)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	m := Start(t.Context(), []Probe{
		{Role: "store", Machine: "a", Metrics: serve(101), Client: http.DefaultClient},
		{Role: "packager", Machine: "a", Metrics: serve(200), Client: http.DefaultClient},
		{Role: "encoder", Machine: "b"},
	})
	for range 3 {
		seconds++
		m.Sample(t.Context())
	}
	got := m.Machines()
	if len(got) != 2 || len(got[0].Series) != 3 {
		t.Fatalf("got %+v", got)
	}
	got[0].At, got[0].Series = 0, nil
	want := []judge.Machine{
		{Name: "a", Roles: []string{"store", "packager"}, MachineUse: judge.MachineUse{Busy: 0.75, Stolen: 0.25, UDPDropped: 21}},
		{Name: "b", Roles: []string{"encoder"}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
