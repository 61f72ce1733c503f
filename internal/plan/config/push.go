package config

import (
	"crypto/rand"
	"net"
	"regexp"
	"slices"
	"strings"

	"lockstep/internal/outcome"
)

// PushInput is written in place of a feed's address if a venue pushes the feed to one of the cluster's gateways.
const PushInput = "push"

// keyPrefix begins every stream key, so that WithoutSecrets knows one wherever it stands.
const keyPrefix = "streamkey-"

var (
	keyPattern    = regexp.MustCompile(`^` + keyPrefix + `[A-Za-z0-9-]{16,64}$`)
	anyKeyPattern = regexp.MustCompile(keyPrefix + `[A-Za-z0-9-]{16,}`) // also in a URL, or as a backup's
)

// NewStreamKey returns a key that nobody can guess.
func NewStreamKey() string { return keyPrefix + strings.ToLower(rand.Text()) }

// Gateway is how an encoder takes pushes. The zero Gateway takes none.
type Gateway struct {
	Push              string // where venues reach it: RTMP and RTMPS over TCP, and SRT over UDP
	PushCert, PushKey string // PEM files for RTMPS; without them it shows the node's own certificate
}

// PushListen returns where a gateway listens. Venues may know it by an address that its host does not have.
func (g Gateway) PushListen() string {
	if host, port, _ := net.SplitHostPort(g.Push); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return ":" + port
	}
	return g.Push
}

func readGateway(e *Encoder, v value, field func(string) value) {
	e.Gateway = Gateway{field("push").address("", false), field("push_cert").path(), field("push_key").path()}
	if (e.PushCert == "") != (e.PushKey == "") {
		v.failf("push_cert and push_key go together")
	}
	if e.Push != "" && e.Address != "" {
		_, port, _ := net.SplitHostPort(e.Push)
		field("address").claim("TCP address", e.Address) // where other encoders fetch its pushes
		field("push").claim("TCP address", net.JoinHostPort(e.host(), port))
	}
}

// Gateways returns the encoders that take pushes.
func (c *Cluster) Gateways() (all []Encoder) {
	for _, site := range c.Sites {
		all = append(all, site.gateways()...)
	}
	return all
}

func (s *Site) gateways() []Encoder {
	return slices.DeleteFunc(slices.Clone(s.Encoders), func(e Encoder) bool { return e.Push == "" })
}

// PushAddress returns the address at this site that a channel's venue is given, or "" if there is none.
// Every gateway takes every channel's push, so this only spreads the load.
func (s *Site) PushAddress(channel string) string {
	var all, staying []string
	for _, e := range s.gateways() {
		if all = append(all, e.Push); !e.Drain {
			staying = append(staying, e.Push)
		}
	}
	if len(staying) > 0 {
		all = staying
	}
	return Rendezvous(channel, all)
}

// PushURL returns what a sender is given, for the scheme rtmp, rtmps or srt.
func PushURL(scheme, address, key string) string {
	if scheme == "srt" {
		return "srt://" + address + "?streamid=" + key
	}
	return scheme + "://" + address + "/live/" + key
}

// IsPushed reports whether either input is a push. A nil Feed has none.
func (f *Feed) IsPushed() bool {
	return f != nil && (f.Inputs[0] == PushInput || f.Backups[0] == PushInput)
}

// Pushes returns the addresses of the inputs that are pushes, in order.
func (f *Feed) Pushes() (all []FeedAddress) {
	site := slices.IndexFunc(f.Inputs[:], func(input string) bool { return input != "" }) // a tiebreaker may have none
	for _, s := range f.Sources(outcome.Site(site)) {
		if s.Address.Mode == Pushed {
			all = append(all, s.Address)
		}
	}
	return all
}

// KeyOf returns the stream key of a pushed input, or "" if this copy of the plan lacks it.
// The key is no part of the address, so that a new one does not make the input another.
func (f *Feed) KeyOf(a FeedAddress) string {
	switch {
	case f.Key == "" || strings.Contains(f.Key, HiddenPassphrase):
		return ""
	case a.Host == backupPush && f.Inputs[0] == PushInput:
		return f.Key + "-backup"
	}
	return f.Key
}

// These take the place of a Pushed address's host.
const primaryPush, backupPush = "primary", "backup"

func sourceAddress(text, push string) FeedAddress {
	if text == PushInput {
		return FeedAddress{Mode: Pushed, Host: push}
	}
	address, _ := ParseFeedAddress(text) // addresses were checked when they were read
	return address
}

// readPush reads the keys that go with a push, once the inputs have been read.
func readPush(f *Feed, field func(string) value) {
	if f.Conceal = f.IsPushed(); field("conceal").present() {
		f.Conceal = field("conceal").flag()
	}
	if f.Key = field("key").text(); f.Key != "" && !keyPattern.MatchString(f.Key) {
		field("key").failf("must be %q and then 16 to 64 letters, digits or hyphens; leave it out to be given one", keyPrefix)
	} else if f.Key != "" && !f.IsPushed() {
		field("key").failf("is only for an input that is %q", PushInput)
	}
	refuse := func(keys ...string) {
		for _, key := range keys {
			if field(key).present() {
				field(key).failf("is not for a push, which has one programme and reaches every site alike")
			}
		}
	}
	if f.Inputs[0] == PushInput {
		refuse("program", "delay", "offset")
	}
	if f.Backups[0] == PushInput {
		refuse("backup_program", "backup_delay")
	}
}
