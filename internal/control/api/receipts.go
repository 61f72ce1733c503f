package api

// This file lets a call with an Idempotency-Key be repeated.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// receipt returns what identifies the request, or nil if it has no Idempotency-Key.
func (c *call) receipt() (*state.Receipt, error) {
	key := c.request.Header.Get("Idempotency-Key")
	switch {
	case key == "":
		return nil, nil
	case len(key) > MaxKey || strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' }):
		return nil, malformed("an Idempotency-Key has at most %d characters, of printable ASCII", MaxKey)
	}
	request := fmt.Sprintln(c.request.Method, c.request.URL.RequestURI(), c.request.Header.Values("If-Match")) + string(c.body)
	return &state.Receipt{Key: c.user.Name + " " + key, Request: draft.Digest(document.Document(request))}, nil
}

// keptReply is a reply as a receipt has it.
type keptReply struct {
	Body            document.Document `json:"body"`
	ETag            string            `json:"etag,omitempty"`
	TagWithRevision bool              `json:"tag_with_revision,omitempty"`
	Unchanged       bool              `json:"unchanged,omitempty"`
}

func (c *call) repeat(earlier, receipt *state.Receipt) (reply, error) {
	if earlier.Request != receipt.Request {
		return reply{}, failure{http.StatusUnprocessableEntity, "this Idempotency-Key was used for another request"}
	}
	if earlier.Answer == "" {
		return reply{}, failure{http.StatusConflict, fmt.Sprintf("this call was carried out at revision %d, so long ago that its answer is no longer kept", earlier.Revision)}
	}
	var kept keptReply
	err := json.Unmarshal([]byte(earlier.Answer), &kept)
	if kept.TagWithRevision {
		kept.ETag = tagOf(earlier.Revision)
	}
	if record := c.state.Channel(c.name()); record != nil {
		kept.Body = draft.RestorePicture(kept.Body, record.Keys)
	}
	return reply{body: kept.Body, etag: kept.ETag, revision: earlier.Revision, unchanged: kept.Unchanged}, err
}
