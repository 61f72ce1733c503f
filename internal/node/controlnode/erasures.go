package controlnode

import (
	"context"
	"net/http"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

// ErasedPath is where a packager lists the takedowns that it has erased.
const ErasedPath = "/erased"

// askErased is the API's AskErased.
func (n *Node) askErased(ctx context.Context, packager string) (erased config.Takedowns) {
	_ = mtls.Call(ctx, n.client, http.MethodGet, "http://"+packager+ErasedPath, nil, &erased) // nil stands for no answer
	return erased
}
