package encodernode

import (
	"net"
	"testing"
	"time"

	"lockstep/test/rig"
)

func TestADatagramKnowsHowLongItWaited(t *testing.T) {
	socket, err := listen(t.Context(), "127.0.0.1:0")
	rig.Must(t, err)
	defer socket.Close()
	const wait = 20 * time.Millisecond
	// The kernel may take a moment to begin stamping.
	for got, began := time.Duration(0), time.Now(); got < wait/2; {
		_, err = socket.WriteToUDP([]byte("frame"), socket.LocalAddr().(*net.UDPAddr))
		rig.Must(t, err)
		time.Sleep(wait)
		stamp := make([]byte, maxStamp)
		_, size, _, _, err := socket.ReadMsgUDPAddrPort(make([]byte, 8), stamp)
		rig.Must(t, err)
		if got = waited(stamp[:size], time.Now()); got > time.Since(began)+wait || time.Since(began) > time.Minute {
			t.Fatalf("it waited %v, and the test has taken %v", got, time.Since(began))
		}
	}
}
