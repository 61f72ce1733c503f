package sourcenode

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/monitor"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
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
		s.write(encoder, to, to.codec.Append(s.datagram[:0], some))
	}
}

func (s *sender) sendCue(encoder string, c feed.Cue) {
	if found, ok := s.targets.Load(encoder); ok {
		to := found.(*target)
		s.write(encoder, to, to.codec.AppendCue(s.datagram[:0], c))
	}
}

func (s *sender) write(encoder string, to *target, datagram []byte) {
	s.datagram = datagram
	if _, err := s.socket.WriteToUDP(datagram, to.address); err != nil {
		s.complain(encoder, err)
	}
}

func (s *sender) complain(encoder string, cause error) {
	s.complaints.Add("frames cannot be sent", "encoder", encoder, "cause", cause)
}
