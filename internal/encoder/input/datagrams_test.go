package input

import (
	"bytes"
	"io"
	"slices"
	"testing"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"lockstep/internal/media/mpegts"
)

// lossySRT is a connection that gave up some datagrams.
type lossySRT struct {
	srt.Conn
	packets []packet.Packet
}

func (c *lossySRT) Close() error { return nil }

func (c *lossySRT) ReadPacket() (p packet.Packet, err error) {
	if len(c.packets) == 0 {
		return nil, io.EOF
	}
	p, c.packets = c.packets[0], c.packets[1:]
	return p, nil
}

func TestABurstThatSRTGaveUpInsideAPictureIsALoss(t *testing.T) {
	var muxer mpegts.Muxer
	video, picture := &mpegts.Stream{PID: 256, Type: 0x24}, bytes.Repeat([]byte{7}, 100_000) // too large to state its length
	stream := muxer.AppendTables(nil, []*mpegts.Stream{video})
	for range 4 {
		stream = muxer.AppendUnit(stream, mpegts.Unit{Stream: video, Data: picture}, 0)
	}
	for burst, want := range map[int]int{0: 3, 1: 2, 16: 2, 32: 2} {
		conn, number := &lossySRT{}, circular.New(packet.MAX_SEQUENCENUMBER-50, packet.MAX_SEQUENCENUMBER)
		for i, datagram := range slices.Collect(slices.Chunk(stream, mpegts.Datagram)) {
			p := packet.NewPacket(nil)
			p.SetData(datagram)
			if p.Header().PacketSequenceNumber, number = number, number.Inc(); i < 100 || i >= 100+burst {
				conn.packets = append(conn.packets, p)
			}
		}
		pictures, losses := 0, 0
		demuxer := mpegts.Demuxer{OnLoss: func(*mpegts.Stream) { losses++ }, OnUnit: func(u mpegts.Unit) {
			if pictures++; !bytes.Equal(u.Data, picture) {
				t.Errorf("after a burst of %d datagrams, a picture is passed on with packets missing", burst)
			}
		}}
		_ = drain(t.Context(), &srtDatagrams{Conn: conn}, func(p []byte) { _, _ = demuxer.Write(p) })
		if pictures != want || (losses > 0) != (burst > 0) {
			t.Errorf("a burst of %d datagrams leaves %d pictures, with %d losses", burst, pictures, losses)
		}
	}
}
