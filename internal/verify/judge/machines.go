package judge

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// Machine is how one machine fared during a watch. It excuses nothing, and tells a reader where to look.
type Machine struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	MachineUse
	Series []MachineUse `json:"series"` // empty if no node on it gave figures
}

// MachineUse covers the period that ends At so many seconds into the watch. Shares are of all its processors' time.
type MachineUse struct {
	At            float64 `json:"at_s"`
	Busy          float64 `json:"busy_share"`
	Stolen        float64 `json:"stolen_share"`
	UDPDropped    int64   `json:"udp_dropped"`
	DeviceDropped int64   `json:"device_dropped"`
	TCPResent     int64   `json:"tcp_resent"`
}

func writeMachines(out io.Writer, machines []Machine) {
	if len(machines) == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Machine\tbusy\tstolen\tat worst\tUDP drops\tdevice drops\tTCP resent\truns")
	for _, m := range machines {
		roles := strings.Join(m.Roles, ", ")
		if len(m.Series) == 0 {
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\t-\t-\t%s\n", m.Name, roles)
			continue
		}
		worst := slices.MaxFunc(m.Series, func(a, b MachineUse) int { return cmp.Compare(a.Stolen, b.Stolen) })
		fmt.Fprintf(table, "%s\t%.0f%%\t%.1f%%\t%.0f%% at %.0f s\t%d\t%d\t%d\t%s\n",
			m.Name, 100*m.Busy, 100*m.Stolen, 100*worst.Stolen, worst.At, m.UDPDropped, m.DeviceDropped, m.TCPResent, roles)
	}
	table.Flush()
	fmt.Fprintln(out)
}
