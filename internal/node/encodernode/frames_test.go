package encodernode

import (
	"net"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/node/gatewaynode"
	"lockstep/internal/node/transcodernode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// No socket holds so many datagrams. Each round waits until it has been read, so the test does not depend on how quick that is.
func TestNoFrameIsLostWhileTheNodeIsBusy(t *testing.T) {
	const rounds, perRound = 400, 32
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Dir: t.TempDir(), Port: 1, Channels: 1, BitrateScale: 1, Start: time.Now()})
	rig.Must(t, err)
	rig.Must(t, pki.Issue(c.Credentials, c))
	site, name := c.Sites[0].Name, c.Sites[0].Encoders[0].Name
	creds, err := pki.Load(c.Credentials, name)
	rig.Must(t, err)
	socket, err := listen(t.Context(), "127.0.0.1:0")
	rig.Must(t, err)
	defer socket.Close()
	source, err := net.DialUDP("udp", nil, socket.LocalAddr().(*net.UDPAddr))
	rig.Must(t, err)
	defer source.Close()

	n := newNode(creds, config.Fixed(c), site)
	n.core = synthetic.New(synthetic.Options{Cluster: c, Name: name, Send: func(synthetic.Part) {}})
	n.feeds = transcodernode.Feeds{Encoder: name, Uploader: n.core.Uploader(), Tape: new(tape.Tape), Pushes: gatewaynode.NewClient(creds)}
	n.feeds.Reconfigure(t.Context(), c)
	n.mu.Lock()
	go func() { _ = n.read(t.Context(), socket, name) }()
	codec := feed.NewCodec(func() []byte { return creds.FeedKey(site) })
	strays := make([]feed.Frame, feed.MaxFrames) // of no channel, so the core counts them
	for i := range strays {
		strays[i].Token = 1
	}
	datagram := codec.Append(nil, strays)
	for round := 1; round <= rounds; round++ {
		for range perRound {
			_, err := source.Write(datagram)
			rig.Must(t, err)
		}
		for began := time.Now(); len(n.unheard) < round*perRound; time.Sleep(time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				t.Fatalf("only %d datagrams have left the socket", len(n.unheard))
			}
		}
	}
	n.mu.Unlock()

	n.tick()
	if got, want := n.core.Count(synthetic.Stray), int64(rounds*perRound*len(strays)); got != want {
		t.Errorf("the core had %d of %d frames by its next tick", got, want)
	}
}
