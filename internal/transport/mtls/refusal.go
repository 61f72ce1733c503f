package mtls

import (
	"errors"
	"net"
)

// IsRefusedHandshake reports whether a call failed because the server ended the TLS handshake with an alert, as it does for a
// certificate that it does not trust.
func IsRefusedHandshake(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" // package tls exports no type for it
}
