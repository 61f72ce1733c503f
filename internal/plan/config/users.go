package config

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// MaxRevoked is the most users that a cluster can revoke.
const MaxRevoked = 10_000

// readRevoked returns the names in order, each once.
func readRevoked(v value) (names []string) {
	for _, item := range v.list(0, MaxRevoked) {
		names = append(names, item.name())
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsRevoked reports whether a user is among those that are revoked. Letter case does not tell names apart.
func IsRevoked(revoked []string, user string) bool {
	return slices.ContainsFunc(revoked, func(name string) bool { return strings.EqualFold(name, user) })
}

func marshalRevoked(names []string) (items []mapping) {
	for _, name := range names {
		items = append(items, mapping{word(name)})
	}
	return items
}

// checkRevoked keeps an old file from letting a leaked credential back in.
func checkRevoked(old, next *Cluster) error {
	for _, name := range old.Revoked {
		if !IsRevoked(next.Revoked, name) {
			return fmt.Errorf("user %s has been revoked, and must stay in `revoked`; issue a credential with a new name", name)
		}
	}
	return nil
}

// HiddenPassphrase stands for a feed's passphrase in all that a reader is shown.
const HiddenPassphrase = "hidden-from-readers"

var (
	passphrasePattern = regexp.MustCompile(`([?&]passphrase=)[^&]*`)
	streamIDPattern   = regexp.MustCompile(`[?&]streamid=[^&]*`)
	webQueryPattern   = regexp.MustCompile(`^(https?://[^?\s]*\?).*`) // a key server's may have a token
)

// HasSecrets reports whether a text may have a feed's address or key that WithoutSecrets changes.
func HasSecrets(text string) bool {
	return strings.Contains(text, "passphrase=") || strings.Contains(text, "streamid=") || strings.Contains(text, keyPrefix)
}

// WithoutSecrets returns a value of a cluster file as a reader may see it.
func WithoutSecrets(text string) string {
	if strings.HasPrefix(text, "http") {
		return webQueryPattern.ReplaceAllString(text, "${1}"+HiddenPassphrase)
	}
	if strings.HasPrefix(text, webhookSecretPrefix) {
		return webhookSecretPrefix + HiddenPassphrase
	}
	if !HasSecrets(text) {
		return text
	}
	// Some senders take a stream id for a password. Feeds that share a port must still differ, so a few bits of a hash stay.
	text = streamIDPattern.ReplaceAllStringFunc(text, func(pair string) string {
		if strings.Contains(pair, HiddenPassphrase) {
			return pair
		}
		return fmt.Sprintf("%cstreamid=%s-%08x", pair[0], HiddenPassphrase, uint32(NameID(pair[1:])))
	})
	text = anyKeyPattern.ReplaceAllString(text, keyPrefix+HiddenPassphrase)
	return passphrasePattern.ReplaceAllString(text, "${1}"+HiddenPassphrase)
}

// WithRandomSecrets replaces all that WithoutSecrets has hidden in a text by valid secrets that nobody knows.
func WithRandomSecrets(text string) string {
	webhookKey := base64.StdEncoding.EncodeToString([]byte(rand.Text()))
	return strings.NewReplacer(webhookSecretPrefix+HiddenPassphrase, webhookSecretPrefix+webhookKey, HiddenPassphrase, "lost-"+rand.Text()).Replace(text)
}

// WithoutSecrets returns the cluster as a reader may see it.
func (c *Cluster) WithoutSecrets() *Cluster {
	shown := *c
	shown.Channels, shown.index, shown.Webhooks = slices.Clone(c.Channels), nil, maps.Clone(c.Webhooks)
	for name, w := range c.Webhooks {
		shown.Webhooks[name] = Webhook{WithoutSecrets(w.URL), WithoutSecrets(w.Secret)}
	}
	for i, ch := range shown.Channels {
		if ch.Feed == nil {
			continue
		}
		channel, feed := *ch, *ch.Feed
		for site, input := range feed.Inputs {
			feed.Inputs[site], feed.Backups[site] = WithoutSecrets(input), WithoutSecrets(feed.Backups[site])
		}
		feed.Relay, feed.Key = WithoutSecrets(feed.Relay), WithoutSecrets(feed.Key)
		shown.Channels[i], channel.Feed = &channel, &feed
	}
	return &shown
}

// AdminOnly returns a step from old to next that only an admin may take, or "" if an operator may take them all.
// An operator may change channels and ladders, and drain a site. Any other change of nodes could cut an archive off.
func AdminOnly(old, next *Cluster, now time.Time) string {
	nodes := func(c Cluster) []byte {
		c.Channels, c.index, c.Retention, c.Revoked = nil, nil, 0, nil
		for i := range c.Sites {
			c.Sites[i].DrainFrom = time.Time{}
		}
		return appendTree(nil, treeOf(&c))
	}
	// The default retention follows the longest segments.
	byDefault := func(c *Cluster) bool { return c.Retention == max(DefaultRetention, c.twoWindows()) }
	switch {
	case !slices.Equal(old.Revoked, next.Revoked):
		return "revoke a user"
	case !bytes.Equal(nodes(*old), nodes(*next)), old.Retention != next.Retention && (!byDefault(old) || !byDefault(next)):
		return "change the cluster's settings, regions or nodes"
	}
	old, next = old.placedCopy(), next.placedCopy()
	for _, is := range next.Channels {
		if old.Channel(is.Name) == nil && is.End <= is.SlotFrom(now) {
			return PutBack(is.Name)
		}
	}
	for _, was := range old.Channels {
		if step := old.AdminOnlyFor(was, next.Channel(was.Name), now); step != "" {
			return step
		}
	}
	return ""
}

// PutBack names the step of adding a channel that has ended. It is an admin's, since the channel could come back without its holds.
func PutBack(channel string) string { return "put back channel " + channel + ", which has ended" }

// AdminOnlyFor is AdminOnly for one of the cluster's channels. A nil is means that it is removed.
func (c *Cluster) AdminOnlyFor(was, is *Channel, now time.Time) string {
	only := func(ch *Channel) *Cluster { return &Cluster{Regions: c.Regions, Channels: []*Channel{ch}} }
	switch {
	case is == nil && was.First < was.SlotFrom(was.TimeAt(now).Add(MinNotice)):
		return "remove channel " + was.Name + ", which has started"
	case is == nil && len(was.Holds) > 0:
		return "remove channel " + was.Name + ", which has a hold"
	case is != nil && !KeepsAll(only(is), only(was)):
		return "shorten the retention or a hold of channel " + was.Name
	}
	return ""
}

// appendTree spells a tree unambiguously, at a fraction of the cost of writing it as YAML.
func appendTree(b []byte, node *yaml.Node) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(node.Value))), uint64(len(node.Content)))
	b = append(b, node.Value...)
	for _, child := range node.Content {
		b = appendTree(b, child)
	}
	return b
}
