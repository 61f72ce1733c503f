package blob

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
)

const maxErrorBytes = 64 << 10

// strictAnswers repairs two answers to a ranged GET that the S3 library misreads. It takes any 404 for a missing
// object, also a proxy's whose server is down. And it takes a whole object for the range that was asked for.
type strictAnswers struct{ inner http.RoundTripper }

func (s strictAnswers) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := s.inner.RoundTrip(req)
	if err == nil && req.Method == http.MethodDelete && resp.StatusCode == http.StatusNotFound {
		if err := requireS3Error(resp); err != nil {
			return nil, errors.Join(err, resp.Body.Close())
		}
	}
	var first, last int64
	if _, noRange := fmt.Sscanf(req.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil || noRange != nil {
		return resp, err
	}
	switch resp.StatusCode {
	case http.StatusNotFound:
		err = requireS3Error(resp)
	case http.StatusOK:
		if _, err = io.CopyN(io.Discard, resp.Body, first); errors.Is(err, io.EOF) {
			err = nil // the object ends before the range
		}
		resp.Body = partOf{io.LimitReader(resp.Body, last-first+1), resp.Body}
	}
	if err != nil {
		return nil, errors.Join(err, resp.Body.Close())
	}
	return resp, nil
}

func requireS3Error(resp *http.Response) error {
	text, err := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
	if err != nil {
		return err
	}
	var answer struct {
		XMLName xml.Name `xml:"Error"`
	}
	if xml.Unmarshal(text, &answer) != nil {
		return fmt.Errorf("a 404 that is not S3's own: %.80q", text)
	}
	resp.Body = partOf{bytes.NewReader(text), resp.Body}
	return nil
}

// partOf reads some of a body, and closes all of it.
type partOf struct {
	io.Reader
	io.Closer
}
