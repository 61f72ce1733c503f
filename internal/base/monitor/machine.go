package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"lockstep/internal/base/usage"
)

// Machine collects the processor time and the lost packets of the machine that a node runs on.
var Machine = prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
	m := usage.ReadMachine()
	for name, value := range m.Counters() {
		Samples{out: out}.send(prometheus.CounterValue, name, "By the kernel's count, for all of this node's machine.", *value, nil)
	}
})
