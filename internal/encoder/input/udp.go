package input

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"lockstep/internal/plan/config"
)

func (s *socket) readUDP() error {
	conn, err := listenUDP(s.address)
	if err != nil {
		return err
	}
	if err := errors.Join(conn.SetReadBuffer(receiveBuffer), countDrops(conn)); err != nil {
		return errors.Join(err, conn.Close())
	}
	s.setFailure(nil)
	from := newUDPDatagrams(conn)
	from.source, from.onRival = s.address.Source, s.noteRival
	return drain(s.ctx, &rtpDatagrams{datagrams: from}, s.deliver)
}

// rival is a sender that is ignored, since another was there first.
type rival struct {
	address netip.AddrPort
	heardAt time.Time
}

func (s *socket) noteRival(address netip.AddrPort) {
	s.rival.Store(&rival{netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), time.Now()})
}

// Rival returns the address of a second sender, if one has lately been ignored.
func (sub *Subscription) Rival() (address netip.AddrPort, found bool) {
	const lately = 2 * time.Second
	r := sub.socket.rival.Load()
	if r == nil {
		return address, false
	}
	return r.address, time.Since(r.heardAt) < lately
}

func listenUDP(a config.FeedAddress) (*net.UDPConn, error) {
	address, err := net.ResolveUDPAddr("udp", a.HostPort())
	if err != nil {
		return nil, err
	}
	if !address.IP.IsMulticast() {
		return net.ListenUDP("udp", address)
	}
	var on *net.Interface
	if a.Interface != "" {
		if on, err = net.InterfaceByName(a.Interface); err != nil {
			return nil, err
		}
	}
	return listenGroup(address, a.Source, on)
}
