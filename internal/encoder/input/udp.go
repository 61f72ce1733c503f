package input

import (
	"errors"
	"net"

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
	from.source = s.address.Source
	return drain(s.ctx, &rtpDatagrams{datagrams: from}, s.deliver)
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
