package drill

import (
	"net/netip"

	"github.com/prometheus/procfs"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill/scenario"
)

// watchInput returns a function that reports whether a step has only held an encoder up so far: every frame
// was read, or still waits in its socket.
func (d *director) watchInput(step scenario.Step, n config.Node) (kept func() bool) {
	holdsUp := step.Do == scenario.Pause || step.Do == scenario.Starve && !step.Enough
	if n.Role != "encoder" || !holdsUp || !d.resends(n.Place) {
		return func() bool { return false }
	}
	before, was := d.droppedAt(n.Address)
	return func() bool {
		after, is := d.droppedAt(n.Address)
		return was && is && after == before
	}
}

// droppedAt returns how many datagrams the kernel had no room for at a local socket, if that is open.
func (d *director) droppedAt(address string) (dropped uint64, open bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		d.fail(err)
		return 0, false
	}
	sockets, err := proc.NetUDP()
	d.fail(err)
	for _, s := range sockets {
		if ip, _ := netip.AddrFromSlice(s.LocalAddr); netip.AddrPortFrom(ip.Unmap(), uint16(s.LocalPort)).String() == address {
			return *s.Drops, true
		}
	}
	return 0, false
}
