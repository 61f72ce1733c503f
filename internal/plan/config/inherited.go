package config

import (
	"net/url"
	"slices"
	"strings"
)

// The release 01d3ce3 took some files that Parse refuses: those in which two channels have one input at the same time, and
// those with parts of a feed's address that mean nothing. Such a file may be in force when its cluster is upgraded.

// ParseInherited is Parse and PlainFile for a file that 01d3ce3 took. Channels may share an input, and a feed's address loses
// what no encoder would obey.
func ParseInherited(text []byte, dir string) (c *Cluster, plain any, err error) {
	root, err := onlyDocument(text)
	if err != nil {
		return nil, nil, err
	}
	r := newReader(dir)
	r.inherited = true
	c = readCluster(r.value("cluster", root))
	if r.failed() {
		return nil, nil, r.err()
	}
	plain, err = plainTree(root)
	return c, plain, err
}

// mendFeedAddress drops a path, a user, and the keys that ParseFeedAddress refuses. It never drops a mode, stream id or
// passphrase, since the address would then admit other senders.
func mendFeedAddress(text string) string {
	valid := func(address string) bool {
		_, err := ParseFeedAddress(address)
		return err == nil
	}
	old, err := url.Parse(text)
	if err != nil || valid(text) {
		return text
	}
	_, query, _ := strings.Cut(text, "?")
	var kept, optional []string
	for pair := range strings.SplitSeq(query, "&") {
		key, value, _ := strings.Cut(pair, "=")
		switch {
		case value == "":
		case old.Scheme == "srt" && slices.Contains([]string{"mode", "streamid", "passphrase"}, key):
			kept = append(kept, pair)
		default:
			optional = append(optional, pair)
		}
	}
	with := func(pairs ...string) string {
		return strings.TrimSuffix(old.Scheme+"://"+old.Host+"?"+strings.Join(slices.Concat(kept, pairs), "&"), "?")
	}
	for _, pair := range optional {
		if valid(with(pair)) {
			kept = append(kept, pair)
		}
	}
	return with()
}
