package sourcenode

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/feed"
	"lockstep/internal/monitor"
	"lockstep/internal/outcome"
	"lockstep/internal/pki"
)

const resolveEvery = 5 * time.Second

// sender puts frames into datagrams. Its socket is not connected, so an encoder that is down is no error.
type sender struct {
	socket     *net.UDPConn
	creds      *pki.Credentials
	complaints *monitor.Complaints
	targets    sync.Map // an encoder's name to its *target
	datagram   []byte
}

type target struct {
	address *net.UDPAddr
	codec   *feed.Codec
}

func newSender(creds *pki.Credentials, log *slog.Logger) (*sender, error) {
	socket, err := net.ListenUDP("udp", nil)
	return &sender{socket: socket, creds: creds, complaints: monitor.NewComplaints(log)}, err
}

// resolve looks up the encoders' addresses. One that cannot be found keeps its last.
func (s *sender) resolve(c *config.Cluster) {
	for _, site := range c.Sites {
		for _, e := range site.Encoders {
			if address, err := net.ResolveUDPAddr("udp", e.Address); err != nil {
				s.complain(e.Name, err)
			} else {
				s.targets.Store(e.Name, &target{address, feed.NewCodec(func() []byte { return s.creds.FeedKey(site.Name) })})
			}
		}
	}
}

func (s *sender) send(_ outcome.Site, encoder string, frames []feed.Frame) {
	found, ok := s.targets.Load(encoder)
	if !ok {
		return
	}
	to := found.(*target)
	for some := range slices.Chunk(frames, feed.MaxFrames) {
		s.datagram = to.codec.Append(s.datagram[:0], some)
		if _, err := s.socket.WriteToUDP(s.datagram, to.address); err != nil {
			s.complain(encoder, err)
		}
	}
}

func (s *sender) complain(encoder string, cause error) {
	s.complaints.Add("frames cannot be sent", "encoder", encoder, "cause", cause)
}
