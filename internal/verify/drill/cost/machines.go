package cost

import (
	"slices"

	"lockstep/internal/base/usage"
	"lockstep/internal/verify/judge"
)

// machineReading is a machine's counts, so many seconds into the drill.
type machineReading struct {
	at float64
	usage.Machine
}

// Machines returns the results for each probe's machine, by the node that answered most often there. Call it once Run has returned.
func (m *Meter) Machines() (machines []judge.Machine) {
	for _, g := range m.gauges {
		if g.probe.Machine == "" {
			continue
		}
		i := slices.IndexFunc(machines, func(known judge.Machine) bool { return known.Name == g.probe.Machine })
		if i < 0 {
			i, machines = len(machines), append(machines, judge.Machine{Name: g.probe.Machine})
		}
		machine := &machines[i]
		if !slices.Contains(machine.Roles, g.probe.Role) {
			machine.Roles = append(machine.Roles, g.probe.Role)
		}
		if last := len(g.machine) - 1; last > len(machine.Series) {
			machine.MachineUse, machine.Series = useBetween(g.machine[0], g.machine[last]), nil
			for k := range last {
				machine.Series = append(machine.Series, useBetween(g.machine[k], g.machine[k+1]))
			}
		}
	}
	return machines
}

func useBetween(from, to machineReading) judge.MachineUse {
	busy, idle, stolen := to.Busy-from.Busy, to.Idle-from.Idle, to.Stolen-from.Stolen
	const tick = 0.01 // of the kernel's count, in seconds
	all := max(busy+idle+stolen, tick)
	return judge.MachineUse{
		At: to.at, Busy: busy / all, Stolen: stolen / all,
		UDPDropped: int64(to.UDPDropped - from.UDPDropped), DeviceDropped: int64(to.DeviceDropped - from.DeviceDropped), TCPResent: int64(to.TCPResent - from.TCPResent),
	}
}
