package local

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"lockstep/internal/plan/config"
)

// UseBuckets moves regions' archives to S3. Each choice has the form "region=https://host/bucket", and may go on with a prefix.
func UseBuckets(c *config.Cluster, choices []string) error {
	for _, choice := range choices {
		name, location, _ := strings.Cut(choice, "=")
		i := slices.IndexFunc(c.Regions, func(r config.Region) bool { return r.Name == name })
		address, err := url.Parse(location)
		if i < 0 || err != nil || address.Host == "" || len(address.Path) < 2 {
			return fmt.Errorf("expected one of the regions and its bucket, such as north=https://s3.example.net/north, and found %q", choice)
		}
		bucket, prefix, _ := strings.Cut(address.Path[1:], "/")
		archive := &c.Regions[i].Archive
		archive.Dir, archive.S3 = "", &config.S3{Endpoint: address.Scheme + "://" + address.Host, Bucket: bucket, Prefix: prefix}
	}
	return nil
}
