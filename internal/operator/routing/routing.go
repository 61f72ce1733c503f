// Package routing tells a region's caches which packagers own each channel.
//
// Any packager serves any channel, so routes that are out of date cost a hop inside the region and nothing else.
package routing

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lockstep/internal/plan/config"
)

// Routes has the viewers' addresses of each channel's owners, first owner first.
type Routes map[string][]string

// Of returns the routes of some channels in a region.
func Of(c *config.Cluster, region string, channels []*config.Channel) (Routes, error) {
	if !slices.ContainsFunc(c.Regions, func(r config.Region) bool { return r.Name == region }) {
		return nil, fmt.Errorf("the plan has no region named %q", region)
	}
	routes := Routes{}
	for _, ch := range channels {
		for _, owner := range c.Owners(region, ch) {
			if owner != "" {
				routes[ch.Name] = append(routes[ch.Name], c.Packager(owner).ViewerAddress())
			}
		}
	}
	return routes, nil
}

// longestKey is what fits in a bucket of an nginx map by default. A longer name goes in as a regular expression.
const longestKey = 46

// Nginx returns the routes as a file for deploy/nginx/lockstep.conf to include.
func (routes Routes) Nginx() string {
	var upstreams, channels strings.Builder
	named := map[string]string{}
	for _, channel := range slices.Sorted(maps.Keys(routes)) {
		var servers strings.Builder
		for _, address := range slices.Sorted(slices.Values(routes[channel])) {
			fmt.Fprintf(&servers, "server %s max_fails=2 fail_timeout=10s; ", address)
		}
		name, known := named[servers.String()]
		if !known {
			name = fmt.Sprint("lockstep_owners_", len(named))
			named[servers.String()] = name
			fmt.Fprintf(&upstreams, "upstream %s { zone %[1]s 64k; %skeepalive 1024; keepalive_requests 1000000; }\n", name, &servers)
		}
		key := `\` + channel // so that a channel may be called default or include
		if len(channel) > longestKey {
			key = "~^" + channel + "$"
		}
		fmt.Fprintf(&channels, "    %q %s;\n", key, name)
	}
	return fmt.Sprintf("%smap $lockstep_channel $lockstep_owners {\n    default lockstep;\n%s}\n", &upstreams, &channels)
}
