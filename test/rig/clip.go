package rig

import (
	"errors"
	"io"

	"lockstep/internal/archive/clipapi"
	"lockstep/internal/transport/pki"
)

// Clip returns the file that the API gives an admin.
func (c *Cluster) Clip(query clipapi.Query) []byte {
	c.t.Helper()
	download, err := clipapi.Download(c.t.Context(), c.Config, c.Credentials(pki.OperatorName), query)
	Must(c.t, err)
	file, err := io.ReadAll(download)
	Must(c.t, errors.Join(err, download.Close()))
	return file
}
