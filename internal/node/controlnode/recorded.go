package controlnode

import (
	"context"
	"net/http"

	"lockstep/internal/protocol/holdings"
	"lockstep/internal/transport/mtls"
)

// RecordedPath is where a packager reports on the channels that it has recorded to the end.
const RecordedPath = "/recorded"

// askRecorded is the API's AskRecorded.
func (n *Node) askRecorded(ctx context.Context, packager string) (reports map[string]holdings.Report) {
	_ = mtls.Call(ctx, n.client, http.MethodGet, "http://"+packager+RecordedPath, nil, &reports) // nil stands for no answer
	return reports
}
