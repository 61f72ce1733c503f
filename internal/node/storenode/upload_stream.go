package storenode

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/uploads"
)

// maxBatches is how many may wait for each later stage of an upload stream, before the stream is read no further.
const maxBatches = 1024

var errSendAlone = errors.New("send this upload as a request of its own")

// uploadStream is the store's end of one: see package uploads. Its uploads have no goroutines. They pass through
// three stages in batches, so that each stage works while the next one waits:
//
//	take     parses what has arrived, and appends it to the media log
//	save     waits for that log's sync, and gives the copies to the core
//	answer   waits for the sync of the votes log, and tells the encoder
type uploadStream struct {
	ingestHost
	run  string
	from ingest.Sender

	// These are the first stage's, which keepSettlingUnread shares with the stream's reader.
	mu       sync.Mutex
	unneeded unneeded
	open     map[uint32]*streamed
	gathered uploadBatch
	sweptAt  time.Duration

	toSave   chan uploadBatch
	toAnswer chan []*streamed
}

// streamed is an upload on a stream. One stage at a time has it.
type streamed struct {
	ingest.Upload // in use if intake is set
	intake        *intake
	number        uint32
	path          string
	to            address

	turn     int // of its Patience
	deadline time.Duration

	unread unread
	answer ingest.Answer
}

var streameds = sync.Pool{New: func() any { return new(streamed) }}

// serveUploads takes an encoder's upload stream, until that ends.
func (n *node) serveUploads(w http.ResponseWriter, r *http.Request) {
	control, place, site := http.NewResponseController(w), pki.Peer(r).Place, n.lineup.Load().site()
	run, err := runOf(r)
	switch {
	case place != site:
		err = refuse(http.StatusForbidden, "this certificate is for an encoder at %s; expected one at %s", place, site)
	case r.ProtoMajor != 1 || control.EnableFullDuplex() != nil:
		err = refuse(http.StatusHTTPVersionNotSupported, "an upload stream is HTTP/1.1")
	}
	if err != nil {
		fail(w, r, err)
		return
	}
	_ = control.Flush() // a failure shows in the first read

	s := &uploadStream{
		ingestHost: ingestHost{n}, run: run, from: senderOf(r), open: map[uint32]*streamed{},
		toSave: make(chan uploadBatch, maxBatches), toAnswer: make(chan []*streamed, maxBatches),
	}
	s.unneeded.news = make(chan struct{}, 1)
	conn := mtls.Accepted(r)
	var stages sync.WaitGroup
	stages.Go(s.keepSettlingUnread)
	stages.Go(s.keepSaving)
	stages.Go(func() {
		s.keepAnswering(func(answers []byte) {
			_ = control.SetWriteDeadline(time.Now().Add(policy.ReplyTimeout))
			_, err := w.Write(answers)
			if errors.Join(err, control.Flush()) != nil {
				_ = conn.Close()
			}
		})
	})
	defer stages.Wait()
	defer func() { s.close(err) }()
	defer conn.Close()
	err = uploads.Read(r.Body, s.take, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.endBatch()
		_ = control.SetReadDeadline(time.Now().Add(policy.ReplyTimeout))
	})
}

// close ends the uploads that are still open, and then the later stages.
func (s *uploadStream) close(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readAllUnread(s.unneeded.ended)
	s.unneeded.ended = nil
	close(s.unneeded.news)
	for _, u := range s.open {
		s.end(u, brokeOff(cause))
	}
	s.endBatch()
	close(s.toSave)
}

// take acts on a frame. An error ends the whole stream, so an upload's own fault is none.
func (s *uploadStream) take(f uploads.Frame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.voter.mu.streams.Add(1)
	defer s.voter.mu.streams.Add(-1)
	putOff := s.putOff(f)
	if putOff {
		return nil
	}
	switch u := s.open[f.Number]; {
	case f.Kind < uploads.Begin || f.Kind > uploads.Heartbeat || f.Kind == uploads.Begin && u != nil:
		return fmt.Errorf("upload %d has an unexpected frame of kind %d", f.Number, f.Kind)
	case f.Kind == uploads.Begin:
		s.begin(f.Number, string(f.Body))
	case u == nil: // it has been refused already
	case f.Kind == uploads.Piece:
		s.write(u, f.Body)
	case f.Kind == uploads.End:
		s.end(u, u.Close())
	case f.Kind == uploads.Cancel:
		s.end(u, brokeOff(errors.New("the encoder gave it up")))
	}
	return nil
}

func (s *uploadStream) begin(number uint32, path string) {
	to, unknown := s.lineup.Load().addressOf(path)
	u := streameds.Get().(*streamed)
	u.intake, u.number, u.path, u.to, u.turn = nil, number, path, to, -1
	// Any other may have to wait for another store, or for a file of its own.
	if unknown != nil || !to.IsCutByCluster() {
		s.end(u, errSendAlone)
		return
	}
	intake, err := s.admit(to)
	if err != nil {
		s.end(u, err)
		return
	}
	u.intake, s.open[number] = intake, u
	u.Reset(ingest.Request{Host: s, Channel: to.Channel, Index: to.track, Track: &intake.track, ProgressSource: to.progressSource, From: s.from, Run: s.run})
	u.renewDeadline()
	s.beginUnread(u)
}

func (s *uploadStream) write(u *streamed, p []byte) {
	err := u.Write(p)
	if err != nil {
		s.end(u, err)
		return
	}
	u.renewDeadline()
}

func (u *streamed) renewDeadline() {
	patience, turn := u.Patience()
	if turn != u.turn {
		u.turn, u.deadline = turn, timeline.Mono()+patience
	}
}

// end passes an upload on to be answered. err is why it was not read to its end, or nil.
func (s *uploadStream) end(u *streamed, err error) {
	delete(s.open, u.number)
	if u.intake != nil {
		u.Abort() // its complete copies go on
	}
	u.unread.release()
	u.answer = ingest.Answer{Err: err}
	s.gathered.ended = append(s.gathered.ended, u)
}

// endBatch hands on what has gathered, with any uploads that have stalled.
func (s *uploadStream) endBatch() {
	now := timeline.Mono()
	if now-s.sweptAt >= uploads.HeartbeatEvery {
		s.sweptAt = now
		for _, u := range s.open {
			if now > u.deadline && !u.unread.ends {
				patience, _ := u.Patience()
				s.end(u, tookTooLong(patience))
			}
		}
	}
	if !s.gathered.isEmpty() {
		s.toSave <- s.gathered
		s.gathered = uploadBatch{}
	}
}

// Open implements ingest.Host. Its drafts leave the wait for their sync to the second stage.
func (s *uploadStream) Open(ref store.Ref) (ingest.Draft, error) {
	d, err := s.ingestHost.Open(ref)
	if u, onDisk := d.(*upload); onDisk {
		u.batch = &s.gathered
	}
	return d, err
}
