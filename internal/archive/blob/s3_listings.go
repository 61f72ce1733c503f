package blob

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
)

// The S3 library decodes every date, tag and checksum of a listing, at about 20 µs an entry. Once an archive has aged, that
// is a third of a packager's time (journal/aged-archives.md). So most keys are lifted out of the answer before the library
// sees it. It keeps each page's last entry at least, and still does the asking, retrying and paging.

// maxListingBytes is far more than MaxList entries take.
const maxListingBytes = 16 << 20

// liftedKeys names, in a listing's context, the *[]string that gets the keys which come before the library's next.
type liftedKeys struct{}

// liftingKeys is the transport that does that.
type liftingKeys struct{ inner http.RoundTripper }

func (l liftingKeys) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := l.inner.RoundTrip(req)
	lifted, wanted := req.Context().Value(liftedKeys{}).(*[]string)
	if err != nil || !wanted || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	var listing bytes.Buffer
	_, err = listing.ReadFrom(io.LimitReader(resp.Body, maxListingBytes)) // one that is cut off fails to decode
	if err = errors.Join(err, resp.Body.Close()); err != nil {
		return nil, err
	}
	keys, rest := liftKeys(listing.Bytes())
	*lifted, resp.Body, resp.ContentLength = keys, io.NopCloser(bytes.NewReader(rest)), int64(len(rest))
	return resp, nil
}

// liftKeys takes entries off the front of a listing, for as long as their keys need no decoding and another entry follows.
func liftKeys(listing []byte) (keys []string, rest []byte) {
	const entry = "<Contents><Key>"
	first := bytes.Index(listing, []byte("<Contents"))
	if first < 0 {
		return nil, listing
	}
	entries := listing[first:]
	for bytes.HasPrefix(entries, []byte(entry)) {
		key, fields, _ := bytes.Cut(entries[len(entry):], []byte("</Key>"))
		_, next, _ := bytes.Cut(fields, []byte("</Contents>"))
		if slices.ContainsFunc(key, isEscaping) || !bytes.HasPrefix(next, []byte(entry)) {
			break
		}
		keys, entries = append(keys, string(key)), next
	}
	return keys, slices.Concat(listing[:first], entries)
}

// isEscaping reports whether a byte may stand for something else, in XML or in a URL.
func isEscaping(b byte) bool { return b < ' ' || b == '&' || b == '<' || b == '%' || b == '+' }
