package source

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
)

func TestOnlyWhatTheNetworkLosesIsExcused(t *testing.T) {
	type fate int
	const lostOnTheWay, droppedBySocket, receiptLost, receiptLate, encoderDown fate = 1, 2, 3, 4, 5
	for name, c := range map[string]struct {
		fates map[int]fate
		want  []feed.Token
	}{
		"all arrive":                  {nil, nil},
		"the network loses two":       {map[int]fate{5: lostOnTheWay, 30: lostOnTheWay}, []feed.Token{5, 30}},
		"the encoder reads slowly":    {map[int]fate{5: droppedBySocket, 6: droppedBySocket}, nil},
		"a receipt is lost":           {map[int]fate{5: receiptLost}, nil},
		"the encoder restarts":        {map[int]fate{5: encoderDown, 6: encoderDown}, nil},
		"a loss after a lost receipt": {map[int]fate{5: receiptLost, 30: lostOnTheWay}, []feed.Token{30}},
		"a loss before lost receipts": {map[int]fate{5: lostOnTheWay, 8: receiptLost, 9: receiptLost}, []feed.Token{5}},
		"a loss before a drop":        {map[int]fate{5: lostOnTheWay, 8: droppedBySocket}, []feed.Token{5}},
		"a loss among lost receipts":  {map[int]fate{5: lostOnTheWay, 6: receiptLost, 7: receiptLost}, []feed.Token{5, 6, 7}},
		"a receipt is overtaken":      {map[int]fate{5: receiptLate, 6: lostOnTheWay}, []feed.Token{6}},
	} {
		var d Deliveries
		var got []feed.Token
		var late []feed.Receipt
		r := feed.Receipt{Life: 1}
		for n := 1; n < 60; n++ {
			d.Sent(uint64(n), []feed.Frame{{Token: feed.Token(n)}}, time.UnixMilli(int64(20*n)))
			r.IDs = []uint64{uint64(n)}
			switch c.fates[n] {
			case lostOnTheWay:
			case droppedBySocket:
				r.Dropped++
			case encoderDown:
				r = feed.Receipt{Life: r.Life + 1}
			case receiptLost:
				r.First++
			case receiptLate:
				late = append(late, r)
				r.First++
			default:
				for _, f := range d.Hear(r).Lost {
					got = append(got, f.Token)
				}
				for ; len(late) > 0; late = late[1:] {
					d.Hear(late[0])
				}
				r.First++
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
