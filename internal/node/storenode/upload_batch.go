package storenode

import (
	"errors"
	"slices"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/uploads"
)

// uploadBatch is what one read of an upload stream has finished.
type uploadBatch struct {
	sealed []reserve // copies that the media log's next sync covers
	ended  []*streamed
}

func (b *uploadBatch) isEmpty() bool { return len(b.sealed)+len(b.ended) == 0 }

// seal starts a complete copy's sync, and leaves the wait for later.
func (b *uploadBatch) seal(c reserve) {
	c.makeDigest()
	err := c.seal()
	if err != nil {
		c.done(store.Location{}, err)
		return
	}
	b.sealed = append(b.sealed, c)
}

// keepSaving is the second stage of a stream.
func (s *uploadStream) keepSaving() {
	defer close(s.toAnswer)
	for batch := range s.toSave {
		for !batch.isEmpty() {
			if len(batch.sealed) == 0 {
				s.toAnswer <- batch.ended
				break
			}
			_, _ = batch.sealed[0].Commit() // saveSettled gets the same answer
			var saved []*streamed
			s.voter.inOneFlush(func() { saved = s.saveSettled(&batch) })
			if len(saved) > 0 {
				s.toAnswer <- saved
			}
		}
	}
}

// saveSettled gives the core the copies whose sync has ended, of a batch and of those that are in line behind it.
// It returns the uploads of the batches that it has finished, and leaves the rest of the next in b.
func (s *uploadStream) saveSettled(b *uploadBatch) (ended []*streamed) {
	s.voter.mu.streams.Add(1)
	defer s.voter.mu.streams.Add(-1)
	for inLine := len(s.toSave); ; inLine-- {
		for ; len(b.sealed) > 0; b.sealed = b.sealed[1:] {
			c := b.sealed[0]
			if !c.IsSettled() {
				return ended
			}
			c.done(c.Commit())
		}
		if ended, *b = append(ended, b.ended...), (uploadBatch{}); inLine == 0 {
			return ended
		}
		*b = <-s.toSave
	}
}

// keepAnswering is the third. An upload whose answer is not ready, such as a reserve, leaves its batch and joins a later one.
func (s *uploadStream) keepAnswering(send func(answers []byte)) {
	var batch, unready []*streamed
	var answers []byte
	var recheck <-chan time.Time
	for open := true; open; {
		select {
		case batch, open = <-s.toAnswer:
		case <-recheck:
			batch, unready, recheck = unready, nil, nil
		}
		for range len(s.toAnswer) {
			batch = append(batch, <-s.toAnswer...)
		}
		batch = slices.DeleteFunc(batch, func(u *streamed) bool {
			ready := u.findAnswer()
			if !ready {
				unready = append(unready, u)
			}
			return !ready
		})
		if recheck == nil && len(unready) > 0 {
			recheck = time.After(ingest.RecheckEvery)
		}
		if len(batch) > 0 {
			answers = s.appendAnswers(answers[:0], batch)
			send(answers)
			time.Sleep(policy.AnswerSpacing)
		}
	}
	for _, u := range unready { // their copies go on, but nobody is left to hear
		u.release()
	}
}

func (u *streamed) findAnswer() (ready bool) {
	if u.answer.Err != nil {
		return true
	}
	u.answer, ready = u.Answer()
	return ready
}

// appendAnswers ends some uploads whose answers are ready, once all that they have told the core is durable.
func (s *uploadStream) appendAnswers(b []byte, batch []*streamed) []byte {
	var synced ingest.Incarnation
	var syncErr error
	for _, u := range batch {
		a := u.answer
		if a.Err == nil && a.Incarnation != nil {
			if a.Incarnation != synced {
				synced, syncErr = a.Incarnation, a.Incarnation.(ingestIncarnation).awaitSync()
			}
			a.Err = syncErr
		}
		status, message := uploads.SendAlone, ""
		if !errors.Is(a.Err, errSendAlone) {
			status, message = s.judgeUpload(u.to, u.path, s.from.Connection, a.Note, a.Err)
		}
		b = uploads.AppendAnswer(b, u.number, status, message)
		u.release()
	}
	return b
}

func (u *streamed) release() {
	if u.intake != nil {
		u.intake.uploads.Add(-1)
	}
	streameds.Put(u)
}
