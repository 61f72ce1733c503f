package mtls

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"
)

const (
	maxAnswer    = 256 << 20
	maxReason    = 1 << 10
	replyTimeout = 30 * time.Second
)

// Call sends a request with a body that may be empty, and decodes its JSON answer. Any status but
// 200 is an error that quotes the node's reason.
func Call(ctx context.Context, client *http.Client, method, url string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Accept-Encoding", "gzip")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReason)) // the status says enough without it
		return refusal{fmt.Errorf("it answered %s: %s", response.Status, bytes.TrimSpace(reason)), response.StatusCode}
	}
	var text io.Reader = response.Body
	if response.Header.Get("Content-Encoding") == "gzip" {
		if text, err = gzip.NewReader(text); err != nil {
			return err
		}
	}
	return json.NewDecoder(io.LimitReader(text, maxAnswer)).Decode(answer)
}

// refusal is an answer other than 200.
type refusal struct {
	error
	status int
}

// StatusOf returns the status with which a Call was refused, or 0.
func StatusOf(err error) int {
	r, _ := errors.AsType[refusal](err)
	return r.status
}

// Compressed has a handler's long answers gzipped for callers that accept it, as Call does.
func Compressed(h http.HandlerFunc) http.HandlerFunc { return gzhttp.GzipHandler(h) }

// Reply answers with a value in JSON.
func Reply(w http.ResponseWriter, value any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(replyTimeout))
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // a reader that has left needs no answer
}
