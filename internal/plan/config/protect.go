package config

import (
	"maps"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// BuiltInKeys names the source of keys that needs no server. Its keys are for Clear Key, so packagers give them to anyone.
const BuiltInKeys = "built-in"

// Limits of protection.
const (
	MaxKeyServers = 64
	MinRotation   = 3 // segments
)

// DRM is a system that gives players their keys.
type DRM string

// The systems, as a cluster file and a presentation record name them.
const (
	Widevine  DRM = "widevine"
	PlayReady DRM = "playready"
	FairPlay  DRM = "fairplay"
	ClearKey  DRM = "clearkey"
)

// DRMs lists them all.
var DRMs = []DRM{Widevine, PlayReady, FairPlay, ClearKey}

// KeyServer is a source of content keys: a SPEKE 2.0 server, or a CPIX file. Its files lie on each store's host; see Cluster.SecretPath.
type KeyServer struct {
	SPEKE   string // a URL
	CPIX    string // a file
	Systems []DRM

	AuthorizationFile string // has the value of the requests' Authorization header
	CAFile            string // has the certificates to trust: for a server in place of the host's, and for a file as its signers
}

// Protection says how a channel is encrypted. It is zero for a clear channel, and never changes.
type Protection struct {
	Keys   string        // one of Cluster.KeyServers, or BuiltInKeys
	Rotate time.Duration // 0 keeps the first keys for ever
}

// Protected reports whether the channel may be served only encrypted.
func (ch *Channel) Protected() bool { return ch.Protect.Keys != "" }

// Encrypts reports whether viewers get a track encrypted. Subtitles stay clear.
func (ch *Channel) Encrypts(track int) bool { return ch.Protected() && ch.Tracks[track].Kind != Text }

// KeyPeriod returns the slots [from, to) that are meant to have the same keys as slot n. They are whole segments.
// Each channel's periods are shifted by a hash of its name, so that channels do not rotate together.
func (ch *Channel) KeyPeriod(n timeline.Slot) (from, to timeline.Slot) {
	if ch.Protect.Rotate == 0 {
		return ch.First, Forever
	}
	length := ch.segmentsPerKey()
	segment := ch.SegmentOf(max(n, ch.First))
	first := segment - (segment+int64(ch.ID()%uint64(length)))%length
	return max(ch.Slots(first), ch.First), ch.Slots(first + length)
}

// KeyPeriodIndex counts the key periods before slot n's.
func (ch *Channel) KeyPeriodIndex(n timeline.Slot) int64 {
	if ch.Protect.Rotate == 0 {
		return 0
	}
	_, firstEnd := ch.KeyPeriod(ch.First)
	_, end := ch.KeyPeriod(n)
	return (end - firstEnd) / ch.Slots(ch.segmentsPerKey())
}

func (ch *Channel) segmentsPerKey() int64 {
	return ch.SegmentFrom(ch.SlotFrom(ch.Epoch.Add(ch.Protect.Rotate)))
}

// SecretPath returns where this host has a file that the plan names. A relative name starts from its credentials folder.
func (c *Cluster) SecretPath(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(c.Credentials, name)
}

func readKeyServers(v value) (servers map[string]KeyServer) {
	for _, entry := range v.entries() {
		switch {
		case !namePattern.MatchString(entry.key):
			entry.failf("expected %s", nameForm)
		case entry.key == BuiltInKeys:
			entry.failf("is the name of Lockstep's own source of keys")
		case len(servers) == MaxKeyServers:
			entry.failf("at most %d key servers are allowed", MaxKeyServers)
		case servers == nil:
			servers = map[string]KeyServer{entry.key: readKeyServer(entry)}
		default:
			servers[entry.key] = readKeyServer(entry)
		}
	}
	return servers
}

func readKeyServer(v value) KeyServer {
	field := v.fields("speke", "cpix", "systems", "authorization_file", "ca_file")
	s := KeyServer{CPIX: field("cpix").text(), AuthorizationFile: field("authorization_file").text(), CAFile: field("ca_file").text()}
	s.SPEKE = field("speke").text()
	if s.SPEKE != "" && !isSecureURL(s.SPEKE) { // the mistake does not quote it, since it may have a password
		field("speke").failf("expected an https:// URL, or http:// on loopback, with no user or password; those go in authorization_file")
	}
	if field("speke").present() == field("cpix").present() {
		v.failf("needs either speke or cpix")
	}
	if s.CPIX != "" && s.AuthorizationFile != "" {
		v.failf("authorization_file goes only with speke")
	}
	for _, item := range field("systems").list(1, len(DRMs)) {
		system := scalar(item.required(), "", "widevine, playready, fairplay or clearkey", func(name string) (DRM, bool) {
			return DRM(name), slices.Contains(DRMs, DRM(name))
		})
		if system != "" && slices.Contains(s.Systems, system) {
			item.failf("names %s twice", system)
		}
		s.Systems = append(s.Systems, system)
	}
	return s
}

// isSecureURL demands TLS beyond this host. A key server's answer has the keys in the clear.
func isSecureURL(text string) bool {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.User != nil {
		return false
	}
	loopback := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
	return u.Scheme == "https" || u.Scheme == "http" && loopback
}

func readProtection(ch *Channel, v value) (p Protection) {
	if !v.present() {
		return p
	}
	field := v.fields("keys", "rotate")
	p = Protection{Keys: field("keys").name(), Rotate: field("rotate").duration(0, 0, 366*24*time.Hour)}
	if least := ch.Segment.Times(MinRotation); field("rotate").present() && p.Rotate < least {
		field("rotate").failf("must be at least %d segments, which is %s; leave it out to keep one key", MinRotation, least)
	}
	return p
}

func checkKeyServerOf(c *Cluster, ch *Channel, where value) {
	_, known := c.KeyServers[ch.Protect.Keys]
	if ch.Protected() && !known && ch.Protect.Keys != BuiltInKeys && !where.r.recorded {
		where.failf("there is no key server %q; there are %v", ch.Protect.Keys, append(slices.Sorted(maps.Keys(c.KeyServers)), BuiltInKeys))
	}
}

func marshalKeyServers(servers map[string]KeyServer) mapping {
	m := block()
	for _, name := range slices.Sorted(maps.Keys(servers)) {
		s := servers[name]
		m.set(name, line().set("speke", s.SPEKE).set("cpix", s.CPIX).set("systems", words(s.Systems)).
			set("authorization_file", s.AuthorizationFile).set("ca_file", s.CAFile))
	}
	return m
}

func words[T ~string](all []T) (list []mapping) {
	for _, text := range all {
		list = append(list, mapping{word(string(text))})
	}
	return list
}
