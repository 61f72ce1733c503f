package ownership

import (
	"maps"
	"time"
)

// Everything stands, in Confirmations, for the whole cluster file. No channel has this name.
const Everything = "*"

// Confirmations stamps an operator's last confirmation of each channel's terms, and of Everything. The stamps go wherever
// the terms do, so a packager that meets a new one knows that the operator spoke after all that it remembers. One that it has
// met before ends no notice, for it may have come back with a backup.
type Confirmations map[string]Revision

// Renewed returns the stamps once an operator has confirmed what is named.
func (c Confirmations) Renewed(now time.Time, name string) Confirmations {
	return c.with(Confirmations{name: c[name].Overruling(now)})
}

// with returns the later stamp of each.
func (c Confirmations) with(other Confirmations) Confirmations {
	if len(other) == 0 {
		return c
	}
	both := maps.Clone(other)
	for name, stamp := range c {
		both[name] = max(both[name], stamp)
	}
	return both
}
