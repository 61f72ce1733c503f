package clip

import (
	"context"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

// Stream is a clip that can be written from its first byte to its last, as to a socket. The index comes first and describes
// every sample, so the range is read twice. In return a clip of any length needs no disk, and only a few slots of memory.
type Stream struct {
	Result
	Digest string // equal for equal files

	tracks []*track
	head   []byte
}

// Prepare reads the range for the first time. So all that can be wrong with it shows here, before a byte is written.
func Prepare(ctx context.Context, req Request) (*Stream, error) {
	tracks, result, err := open(ctx, req)
	if err != nil {
		return nil, err
	}
	digest := xxh3.New()
	movie := newMovie(tracks)
	head, err := movie.write(ctx, digest, req.Progress)
	if err != nil {
		return nil, err
	}
	_, _ = digest.Write(head) // a hash takes it all
	result.Bytes = movie.end
	return &Stream{result, fmt.Sprintf("%x", digest.Sum128().Bytes()), tracks, head}, nil
}

// Send reads the range again, and writes the file.
func (s *Stream) Send(ctx context.Context, w io.Writer) error {
	_, err := w.Write(s.head)
	if err != nil {
		return err
	}
	_, err = newMovie(s.tracks).write(ctx, w, nil)
	return err
}
