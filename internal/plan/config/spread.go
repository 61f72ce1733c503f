package config

import (
	"fmt"
	"path"
	"path/filepath"
	"strconv"
	"strings"
)

// MaxSpread is the most places that one archive is spread over.
const MaxSpread = 64

// placeNumber, in a bucket's name, stands for the number of each place.
const placeNumber = "{n}"

// Places returns the folders or prefixes that an archive is spread over, or else the archive itself. Each one's name
// says how many there are, so another number means new places, and no channel is ever looked for in the wrong one.
func (a Archive) Places() []Archive {
	if a.Spread < 2 {
		return []Archive{a}
	}
	places := make([]Archive, a.Spread)
	for i := range places {
		name := fmt.Sprintf("_%d-of-%d", i+1, a.Spread) // no channel's name starts with an underscore
		if a.S3 == nil {
			places[i].Dir = filepath.Join(a.Dir, name)
			continue
		}
		s3 := *a.S3
		s3.Bucket, s3.Prefix = strings.ReplaceAll(s3.Bucket, placeNumber, strconv.Itoa(i+1)), path.Join(s3.Prefix, name)
		places[i].S3 = &s3
	}
	return places
}

func readSpread(archive *Archive, spread value) {
	if spread.present() {
		archive.Spread = int(spread.integer(0, 2, MaxSpread))
	} else if archive.S3 != nil && strings.Contains(archive.S3.Bucket, placeNumber) {
		spread.failf("is needed, since the bucket's name has %s", placeNumber)
	}
}
