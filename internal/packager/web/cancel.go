package web

// Holder holds requests that their viewers may cancel.
type Holder interface {
	// DropCancelled has those that are cancelled answered soon, with Cancelled. It must not block.
	DropCancelled()
}

// Cancelled is the answer that nobody reads. Its status is nginx's for a client that has gone.
var Cancelled = Text(499, "the viewer has cancelled the request")

// HeldBy says whom to tell if a request is cancelled.
func HeldBy(request Replier, holder Holder) {
	if s, ok := request.(*stream); ok {
		s.holder.Store(holder)
	}
}

// IsCancelled reports whether a request's viewer has reset it.
func IsCancelled(request Replier) bool {
	r, ok := request.(interface{ IsCancelled() bool })
	return ok && r.IsCancelled()
}

func (s *stream) IsCancelled() bool { return s.cancelled.Load() }
