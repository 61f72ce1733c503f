package stripe

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"
)

// SendBody answers with the size bytes that write gives it. If one connection would not carry them within that time,
// it stripes them, and Transport puts them together again. After an error, the caller must close the connection.
func (s *Sender) SendBody(w http.ResponseWriter, r *http.Request, size int, within time.Duration, write func(io.Writer) error) error {
	a, rate := s.Answer(w, r), int64(float64(size)/within.Seconds())
	a.mayStripe = a.mayStripe && r.ProtoMajor == 1 && r.Method == http.MethodGet
	if a.NeedsStripes(rate) {
		w.Header().Set(header, "1")
		stripes := a.Stripe(func() int64 { return rate })
		if err := write(stripes); err != nil {
			stripes.fail(err) // or the receiver would be told that it has all
		}
		return stripes.Close()
	}
	w.Header().Set("Content-Length", strconv.Itoa(size))
	if r.ProtoMajor != 1 { // other requests share the connection
		return errors.Join(write(w), http.NewResponseController(w).Flush())
	}
	return a.SendPlain(size, within, func() error { return write(w) })
}
