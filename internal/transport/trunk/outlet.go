package trunk

import (
	"net/http"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/internal/transport/stripe"
)

// batchCrossing is how long a batch should take to leave the host.
const batchCrossing = 300 * time.Millisecond

// outlet is where a sender's batches go: to the trunk's own connection, or to stripes while that cannot carry them.
type outlet struct {
	w       http.ResponseWriter
	conn    *socket.Conn
	answer  *stripe.Answer
	rate    func() int64 // bytes a second that the trunk may have to carry
	stripes *stripe.Writer
}

func (o *outlet) write(batch []byte) (err error) {
	switch {
	case o.stripes == nil && o.answer.NeedsStripes(o.rate()):
		err = o.writePlain(frame{kind: striped}.appendTo(nil))
		o.stripes = o.answer.Stripe(o.rate)
	case o.stripes != nil && !o.answer.NeedsStripes(2*o.rate()): // the margin keeps it from turning to and fro
		err = o.endStripes()
	}
	switch {
	case err != nil:
	case o.stripes != nil:
		_, err = o.stripes.Write(batch)
	default:
		err = o.writePlain(batch)
	}
	return err
}

func (o *outlet) writePlain(batch []byte) error {
	_ = http.NewResponseController(o.w).SetWriteDeadline(time.Now().Add(writeTimeout))
	return o.answer.SendPlain(len(batch), batchCrossing, func() error {
		_, err := o.w.Write(batch)
		return err
	})
}

func (o *outlet) endStripes() error {
	if o.stripes == nil {
		return nil
	}
	err := o.stripes.Close()
	o.stripes = nil
	o.conn.LimitUnsent(maxUnsent)
	return err
}
