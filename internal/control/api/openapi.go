package api

import (
	_ "embed"
	"sync"

	"lockstep/internal/plan/config"
)

//go:embed openapi.yaml
var openAPIText []byte

var description = sync.OnceValues(func() (any, error) { return config.Plain(openAPIText) })

// openAPI needs no quorum.
func (*call) openAPI() (reply, error) {
	body, err := description()
	return reply{body: body}, err
}
