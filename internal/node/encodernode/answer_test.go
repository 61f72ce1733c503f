package encodernode

import (
	"net"
	"runtime"
	"testing"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/test/rig"
)

func TestAProbeIsAnsweredFromTheAddressToWhichItWasSent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs a second loopback address")
	}
	for _, listensOn := range []string{"0.0.0.0:0", ":0", "127.0.0.2:0"} {
		t.Run(listensOn, func(t *testing.T) {
			encoder, err := listen(t.Context(), listensOn)
			rig.Must(t, err)
			defer encoder.Close()
			store, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			rig.Must(t, err)
			defer store.Close()
			rig.Must(t, encoder.SetDeadline(time.Now().Add(time.Minute)))
			rig.Must(t, store.SetDeadline(time.Now().Add(time.Minute)))

			probed := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: encoder.LocalAddr().(*net.UDPAddr).Port}
			_, err = store.WriteToUDP([]byte("probe"), probed)
			rig.Must(t, err)
			datagram, control := make([]byte, 8), make([]byte, maxStamp)
			size, controlSize, _, from, err := encoder.ReadMsgUDPAddrPort(datagram, control)
			rig.Must(t, err)
			if got := waited(control[:controlSize], time.Now().Add(time.Hour)); got.Round(time.Hour) != time.Hour {
				t.Errorf("an hour later, it has waited %v", got)
			}
			rig.Must(t, socket.Reply(encoder, datagram[:size], control[:controlSize], from))
			_, answerer, err := store.ReadFromUDP(datagram)
			rig.Must(t, err)
			if !answerer.IP.Equal(probed.IP) {
				t.Errorf("%v answers a probe of %v", answerer, probed)
			}
		})
	}
}
