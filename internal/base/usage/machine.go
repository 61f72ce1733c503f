package usage

import "github.com/prometheus/procfs"

// Machine is what the whole machine has done since it started. Its packets are those of the process's network namespace.
type Machine struct {
	Busy, Idle, Stolen float64 // seconds, of all processors together

	UDPDropped    float64 // datagrams for which a socket had no room, coming or going
	DeviceDropped float64 // packets that an interface or its queue in the kernel dropped
	TCPResent     float64 // segments
}

// ReadMachine returns 0 for whatever the system does not say.
func ReadMachine() (m Machine) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	m.Busy, m.Idle, m.Stolen = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Idle+cpu.Iowait, cpu.Steal

	devices, _ := proc.NetDev()
	all := devices.Total()
	m.DeviceDropped = float64(all.RxDropped + all.TxDropped + all.RxFIFO + all.TxFIFO)

	self, err := proc.Self()
	if err != nil {
		return m
	}
	v4, _ := self.Snmp()
	v6, _ := self.Snmp6()
	m.UDPDropped = sum(v4.Udp.RcvbufErrors, v4.Udp.SndbufErrors, v6.Udp6.RcvbufErrors, v6.Udp6.SndbufErrors)
	m.TCPResent = sum(v4.RetransSegs)
	return m
}

func sum(counts ...*float64) (total float64) {
	for _, count := range counts {
		if count != nil {
			total += *count
		}
	}
	return total
}

// Counters returns each of the machine's counts, by its name as a metric.
func (m *Machine) Counters() map[string]*float64 {
	return map[string]*float64{
		"lockstep_machine_busy_seconds_total":           &m.Busy,
		"lockstep_machine_idle_seconds_total":           &m.Idle,
		"lockstep_machine_stolen_seconds_total":         &m.Stolen,
		"lockstep_machine_udp_dropped_total":            &m.UDPDropped,
		"lockstep_machine_device_dropped_packets_total": &m.DeviceDropped,
		"lockstep_machine_tcp_resent_segments_total":    &m.TCPResent,
	}
}
