package trunk

import (
	"io"
	"net"
	"testing"

	"golang.org/x/time/rate"
)

// narrow puts a relay before the rig's sender, which passes on so many bytes a second.
func (r *rig) narrow(t *testing.T, bytesPerSecond int) {
	const burst = 16 << 10
	relay, sender, limiter := must(net.Listen("tcp", "127.0.0.1:0")), r.peer.Address, rate.NewLimiter(rate.Limit(bytesPerSecond), burst)
	t.Cleanup(func() { relay.Close() })
	r.peer.Address = relay.Addr().String()
	go func() {
		near, err := relay.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		far := must(net.Dial("tcp", sender))
		defer far.Close()
		go io.Copy(far, near) //nolint:errcheck // it ends with the test
		slowly := writerFunc(func(p []byte) (int, error) {
			if err := limiter.WaitN(t.Context(), len(p)); err != nil {
				return 0, err
			}
			return near.Write(p)
		})
		_, _ = io.CopyBuffer(slowly, struct{ io.Reader }{far}, make([]byte, burst))
	}()
}

func TestARehearsalShowsThatALinkIsWideEnough(t *testing.T) {
	const needed = 20 << 10
	r := newRig(t)
	if carried := r.Rehearse(t.Context(), r.peer, needed); carried < needed {
		t.Errorf("it carried %d bytes a second", carried)
	}
}

func TestARehearsalShowsThatALinkIsTooNarrow(t *testing.T) {
	const needed, width = 1 << 20, 800 << 10
	r := newRig(t)
	r.narrow(t, width)
	if carried := r.Rehearse(t.Context(), r.peer, needed); carried == 0 || carried >= needed {
		t.Errorf("it carried %d bytes a second, and the link takes %d", carried, width)
	}
}
