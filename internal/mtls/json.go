package mtls

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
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
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReason)) // the status says enough without it
		return fmt.Errorf("it answered %s: %s", response.Status, bytes.TrimSpace(reason))
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(answer)
}

// Reply answers with a value in JSON.
func Reply(w http.ResponseWriter, value any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(replyTimeout))
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // a reader that has left needs no answer
}
