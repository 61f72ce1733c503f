package config

import (
	"errors"
	"slices"
)

var errNoLicenceURL = errors.New("its built-in keys rotate, so its MPD must name a licence server, and no region has a url: " +
	"give a region the `url` at which viewers reach it, or leave out `protect.rotate`")

// HasRegionURL reports whether the plan has any address that viewers are known to reach.
func (c *Cluster) HasRegionURL() bool {
	return slices.ContainsFunc(c.Regions, func(r Region) bool { return r.URL != "" })
}

// checkLicences refuses a channel whose MPD can neither hold its licence nor say where that is. Shaka keeps the licence URL that it
// started with, so an MPD can hold only keys that never change. A recording is put back whatever it needs.
func (c *Cluster) checkLicences(ch *Channel) error {
	if ch.Protect.Keys == BuiltInKeys && ch.Protect.Rotate > 0 && !ch.Archived && !c.HasRegionURL() {
		return errNoLicenceURL
	}
	return nil
}
