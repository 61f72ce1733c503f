package parse

import "bytes"

// Each of the synthetic encoder's pictures has an SEI message with this UUID. The frame's token is within markReach bytes after it.
const (
	markUUID   = "Lockstep frame 1"
	markReach  = 24
	blackToken = "dark"
)

// Black reports whether a clear body has a picture that the simulated source made black.
func Black(body []byte) bool {
	for {
		_, rest, found := bytes.Cut(body, []byte(markUUID))
		if !found || bytes.Contains(rest[:min(len(rest), markReach)], []byte(blackToken)) {
			return found
		}
		body = rest
	}
}
